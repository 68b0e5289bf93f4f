//! Makes a key's fingerprint cover the session's search path, if that decides which tables a write uses.
//!
//! A retry may come from another session, or may no longer bind. So each attempt binds the write
//! with and without the session's state, and records whether that makes a difference.

use super::explicit::ExplicitTransactions;
use super::used_schemas::{RANDOM_KEY_PREFIX, hash_schemas};
use crate::engine::{ObjectType, TableName};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{AcceptedAttempts, ValuesHash};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::{ConnectionLease, Session};
use crate::sequencer::transaction::{Operation, Plan};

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
    // A script's later statements may not have bound in its first attempt.
    let is_repeated_script = operations.len() > 1 && explicit.log.keys.is_committed(key);
    if !(session.has_state() || is_repeated_script) || key.starts_with(RANDOM_KEY_PREFIX) {
        return Ok(plain);
    }
    let bind_in_session = async |lease: &mut ConnectionLease| {
        let mut schemas = lease.query_strings::<1>(SEARCH_PATH_SQL).await?.concat();
        // It ends every search path.
        schemas.pop_if(|schema| schema.eq_ignore_ascii_case("main"));
        let objects = match schemas.is_empty() && !is_repeated_script {
            true => Vec::new(),
            false => list_objects(lease, operations).await?,
        };
        Ok((schemas, objects))
    };
    let (schemas, objects) = explicit
        .use_connection(None, session, bind_in_session)
        .await?;
    if objects.is_empty() {
        return Ok(plain);
    }
    let bind = async |lease: &mut ConnectionLease| list_objects(lease, operations).await;
    let default_objects = explicit
        .use_connection(None, &Session::default(), bind)
        .await?;
    let is_equal = objects == default_objects;
    let is_qualified = |objects: &Objects| {
        objects.as_ref().is_some_and(|(read, written, defined)| {
            let mut names = (read.names.iter().chain(&written.names))
                .chain(defined.iter().map(|(_, name)| name));
            !read.is_all && !written.is_all && names.all(|name| name.schema != "main")
        })
    };
    Ok(ValuesHash {
        values: values_hash,
        schemas_hash: hash_schemas(&schemas),
        may_depend_on_session: !schemas.is_empty() && (!is_equal || objects.contains(&None)),
        accepted_attempts: if is_equal && objects.iter().all(is_qualified) {
            AcceptedAttempts::All
        } else if is_equal || schemas.is_empty() {
            AcceptedAttempts::Independent
        } else {
            AcceptedAttempts::None
        },
    })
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
