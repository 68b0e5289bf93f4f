//! Makes a key's fingerprint cover the session's search path, if that decides which tables a write uses.
//!
//! A retry may come from another session, or may no longer bind. So each attempt binds the write
//! with and without the session's state, and records whether that makes a difference.

use super::explicit::ExplicitTransactions;
use super::name_resolution::{hash_schemas, query_search_path};
use crate::engine::{ObjectType, TableName};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{AcceptedAttempts, RANDOM_KEY_PREFIX, ValuesHash};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::{ConnectionLease, Session};
use crate::sequencer::transaction::{Operation, Plan};

/// The names that a search path can give another meaning, although no table in `main` is used.
const SHADOWED_NAMES_SQL: &str = "
    SELECT view_name FROM system.main.duckdb_views() WHERE NOT internal AND schema_name = 'main'
    UNION SELECT sequence_name FROM system.main.duckdb_sequences() WHERE schema_name = 'main'
    UNION SELECT type_name FROM system.main.duckdb_types() WHERE NOT internal
    UNION SELECT function_name FROM system.main.duckdb_functions() WHERE NOT internal
    UNION VALUES ('current_schema'), ('current_setting'), ('search_path'), ('query_table')";

/// The tables that an operation reads and writes, its other objects, and its binding hash. `None` if it
/// does not bind.
type Objects = Option<(TableSet, TableSet, Vec<(ObjectType, TableName)>, u64)>;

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
        let schemas = query_search_path(lease).await?;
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
        objects.as_ref().is_some_and(|(read, written, defined, _)| {
            let mut names = (read.names.iter().chain(&written.names))
                .chain(defined.iter().map(|(_, name)| name));
            !read.is_all && !written.is_all && names.all(|name| name.schema != "main")
        })
    };
    let check_names =
        async |lease: &mut ConnectionLease| has_shadowed_name(lease, operations).await;
    let is_fully_qualified = is_repeated_script
        && is_equal
        && objects.iter().all(is_qualified)
        && !(explicit.use_connection(None, &Session::default(), check_names)).await?;
    Ok(ValuesHash {
        values: values_hash,
        schemas_hash: hash_schemas(&schemas),
        bindings_hash: None,
        may_depend_on_session: !schemas.is_empty() && (!is_equal || objects.contains(&None)),
        accepted_attempts: if is_fully_qualified {
            AcceptedAttempts::All
        } else if is_equal || schemas.is_empty() {
            AcceptedAttempts::Independent
        } else {
            AcceptedAttempts::None
        },
    })
}

/// Whether the text of `operations` may have a name of [`SHADOWED_NAMES_SQL`].
async fn has_shadowed_name(lease: &mut ConnectionLease, operations: &[Operation]) -> Result<bool> {
    let normalize = |text: &str| text.to_ascii_lowercase().replace(['"', '\''], "");
    let names = lease.query_strings::<1>(SHADOWED_NAMES_SQL).await?;
    Ok(operations.iter().any(|operation| {
        let Operation::Statement(statement) = operation else {
            return false;
        };
        let sql = normalize(&statement.sql);
        names.iter().any(|[name]| sql.contains(&normalize(name)))
    }))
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
                let (defined, binding_hash) = analysis
                    .map(|analysis| (analysis.defined_objects, analysis.binding_hash))
                    .unwrap_or_default();
                let written = footprint.get_written();
                Some((footprint.read, written, defined, binding_hash))
            }
            Err(SequencerError::Invalid(_) | SequencerError::Denied(_)) => None,
            Err(error) => return Err(error),
        });
    }
    Ok(objects)
}
