//! Makes a key's fingerprint cover the session's search path, if that decides which tables a write uses.
//!
//! A retry may come from another session, or may no longer bind. So each attempt binds the write
//! with and without the session's state, and accepts every fingerprint that it cannot rule out.

use std::collections::BTreeSet;

use super::explicit::ExplicitTransactions;
use crate::engine::{ObjectType, TableName};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::ValuesHash;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::combine_hashes;
use crate::sequencer::session::{ConnectionLease, Session};
use crate::sequencer::transaction::{Operation, Plan};

/// A key with this prefix is never chosen for a second write, so any session can fetch its outcome.
const RANDOM_KEY_PREFIX: &str = "random-";
const SEARCH_PATH_SQL: &str = "SELECT unnest(system.main.current_schemas(false))";

/// The tables that an operation reads and writes, and its other objects. `None` if it does not bind.
type Objects = Option<(TableSet, TableSet, Vec<(ObjectType, TableName)>)>;

/// `operations` are those before the first one that sets the search path.
/// Call it in a task: a dropped call loses the session's connection.
pub async fn add_search_path(
    explicit: &ExplicitTransactions,
    session: &Session,
    key: &str,
    operations: &[Operation],
    values_hash: u64,
) -> Result<ValuesHash> {
    let plain = ValuesHash::from(values_hash);
    if !session.has_state() || key.starts_with(RANDOM_KEY_PREFIX) {
        return Ok(plain);
    }
    let bind_in_session = async |lease: &mut ConnectionLease| {
        let mut schemas = lease.query_strings::<1>(SEARCH_PATH_SQL).await?.concat();
        // It ends every search path.
        schemas.pop_if(|schema| schema.eq_ignore_ascii_case("main"));
        let objects = match schemas.is_empty() {
            true => Vec::new(),
            false => list_objects(lease, operations).await?,
        };
        Ok((format!("{schemas:?}").to_ascii_lowercase(), objects))
    };
    let (search_path, objects) = explicit
        .use_connection(None, session, bind_in_session)
        .await?;
    if objects.is_empty() {
        return Ok(plain);
    }
    let bind = async |lease: &mut ConnectionLease| list_objects(lease, operations).await;
    let default_objects = explicit
        .use_connection(None, &Session::default(), bind)
        .await?;
    let with_path = combine_hashes(&search_path, [values_hash]);
    let (stored, alternative) = if objects != default_objects {
        (with_path, None)
    } else if objects.contains(&None) {
        (with_path, Some(values_hash))
    } else {
        (values_hash, Some(with_path))
    };
    Ok(ValuesHash {
        stored,
        alternative,
    })
}

/// The hash of an explicit transaction, which has written `tables` in a session with or without state.
pub fn add_written_tables(
    key: &str,
    values_hash: u64,
    tables: &TableSet,
    has_state: bool,
) -> ValuesHash {
    if key.starts_with(RANDOM_KEY_PREFIX) || tables.names.iter().all(|table| table.schema == "main")
    {
        return values_hash.into();
    }
    let schemas = BTreeSet::from_iter(tables.names.iter().map(|table| &table.schema));
    let with_schemas = combine_hashes(&format!("{schemas:?}"), [values_hash]);
    match has_state {
        true => with_schemas.into(),
        false => ValuesHash {
            stored: values_hash,
            alternative: Some(with_schemas),
        },
    }
}

async fn list_objects(
    lease: &mut ConnectionLease,
    operations: &[Operation],
) -> Result<Vec<Objects>> {
    let mut objects = Vec::new();
    for operation in operations {
        objects.push(match operation.plan_with_cache(lease, None).await {
            Ok(Plan {
                footprint,
                analysis,
                ..
            }) => {
                let defined = analysis.map(|analysis| analysis.defined_objects);
                let written = footprint.get_written();
                Some((footprint.read, written, defined.unwrap_or_default()))
            }
            Err(SequencerError::Invalid(_) | SequencerError::Denied(_)) => None,
            Err(error) => return Err(error),
        });
    }
    Ok(objects)
}
