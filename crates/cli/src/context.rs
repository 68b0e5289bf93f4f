//! What a command needs to reach a cluster.

use anyhow::Context;
use pagelayer_client::Cluster;
use pagelayer_core::{Config, DatabaseId};
use pagelayer_rpc::ProcessContext;

use crate::GlobalOptions;

pub fn load_config(global: &GlobalOptions) -> anyhow::Result<Config> {
    let path = global
        .config
        .as_deref()
        .context("no configuration: pass --config FILE or set PAGELAYER_CONFIG")?;
    Ok(Config::load(path)?)
}

pub struct CommandContext {
    pub cluster: Cluster,
    pub database_name: String,
    /// Whether `database_name` comes from `--database`.
    pub has_database_option: bool,
    pub is_json: bool,
}

impl CommandContext {
    pub fn connect(global: &GlobalOptions) -> anyhow::Result<Self> {
        let config = load_config(global)?;
        let database_name = global
            .database
            .clone()
            .unwrap_or_else(|| config.database.clone());
        Ok(Self {
            cluster: Cluster::connect(&ProcessContext::from_config(config)?),
            database_name,
            has_database_option: global.database.is_some(),
            is_json: global.json,
        })
    }

    pub async fn find_database(&self) -> anyhow::Result<DatabaseId> {
        Ok(self.cluster.find_database(&self.database_name).await?)
    }

    /// Prints `report` with `--json`, and otherwise the result of `format_text`.
    pub fn print_report(
        &self,
        report: &impl serde::Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        crate::output::print_report(self.is_json, report, format_text)
    }
}
