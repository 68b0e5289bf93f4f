//! Saves and restores a connection's settings and variables, which a rollback leaves changed. A
//! script that is retried after its `USE` would otherwise start in another schema.

use crate::engine::{EngineConnection, quote_identifier, quote_string};
use crate::sequencer::error::Result;

const SETTINGS: [&str; 3] = ["search_path", "TimeZone", "Calendar"];
/// Before the name of a variable's copy.
const COPY_PREFIX: &str = "__pagelayer_saved_";

pub struct SavedSettings {
    values: Vec<String>,
    variables: Vec<String>,
}

impl SavedSettings {
    pub async fn save(connection: &mut dyn EngineConnection) -> Result<Self> {
        let calls = SETTINGS.map(|name| format!("system.main.current_setting('{name}')"));
        let sql = format!("SELECT system.main.unnest([{}])", calls.join(", "));
        let values = connection.query_strings::<1>(&sql).await?.concat();
        let variables = list_variables(connection).await?;
        let copy = |name: &String| copy_variable(name, &format!("{COPY_PREFIX}{name}"));
        run_statements(connection, variables.iter().map(copy).collect()).await?;
        Ok(Self { values, variables })
    }

    pub async fn restore(&self, connection: &mut dyn EngineConnection) -> Result<()> {
        let current = list_variables(connection).await?;
        let resets = (current.iter())
            .filter(|name| !name.starts_with(COPY_PREFIX))
            .map(|name| reset_variable(name));
        let copies = (self.variables.iter())
            .map(|name| copy_variable(&format!("{COPY_PREFIX}{name}"), name));
        let settings = (SETTINGS.iter().zip(&self.values))
            .map(|(name, value)| format!("SET {name} = {}", quote_string(value)));
        run_statements(connection, resets.chain(copies).chain(settings).collect()).await
    }

    pub async fn discard(self, connection: &mut dyn EngineConnection) -> Result<()> {
        let reset = |name: &String| reset_variable(&format!("{COPY_PREFIX}{name}"));
        run_statements(connection, self.variables.iter().map(reset).collect()).await
    }
}

fn copy_variable(source: &str, target: &str) -> String {
    let (source, target) = (quote_string(source), quote_identifier(target));
    format!("SET VARIABLE {target} = system.main.getvariable({source})")
}

fn reset_variable(name: &str) -> String {
    format!("RESET VARIABLE {}", quote_identifier(name))
}

async fn list_variables(connection: &mut dyn EngineConnection) -> Result<Vec<String>> {
    let sql = "SELECT name FROM system.main.duckdb_variables()";
    Ok(connection.query_strings::<1>(sql).await?.concat())
}

async fn run_statements(
    connection: &mut dyn EngineConnection,
    statements: Vec<String>,
) -> Result<()> {
    if !statements.is_empty() {
        let sql = statements.join("; ");
        connection.execute_trusted(&sql, None).await?;
    }
    Ok(())
}
