//! Opens the database of a query service's long-lived engine, which has no snapshot.

use std::path::Path;

use pagelayer_engine_protocol::messages::InstanceSettings;
use pagelayer_engine_protocol::types::{EngineResult, quote_string};

use super::{Database, ReaderState, create_instance, lock_instance};
use crate::database::spill_limit::{SPILL_LIMIT_SETTING, SpillLimit};
use crate::duckdb::convert_path;
use crate::guard::{Guard, SESSION_SETTINGS};

impl Database {
    /// Its results have the types that an engine of a snapshot gives.
    pub fn open_worker(settings: &InstanceSettings, slice_directory: &Path) -> EngineResult<Self> {
        let mut instance = create_instance(settings, &[])?;
        instance.attach("memory", ":memory:", &[])?;
        let guard = Guard::new(&instance.connect()?)?;
        instance.enable_result_conversion()?;
        let slice_directory = quote_string(convert_path(slice_directory)?);
        (instance.connect()?).run(&format!(
            "SET GLOBAL allowed_directories = [{slice_directory}]"
        ))?;
        let limits = ["memory_limit", SPILL_LIMIT_SETTING];
        lock_instance(&instance, &[&SESSION_SETTINGS[..], &limits].concat())?;
        Ok(Self {
            rule_switch: super::RuleSwitch::new(&instance),
            cast_instance: instance.clone(),
            instance,
            guard,
            spill_limit: SpillLimit::new(settings.spill_directory.clone()),
            memory_limit_bytes: settings.memory_limit_bytes,
            writer: None,
            reader: ReaderState {
                is_worker: true,
                ..ReaderState::default()
            },
        })
    }
}
