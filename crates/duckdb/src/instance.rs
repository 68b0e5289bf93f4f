//! A DuckDB instance.

use libduckdb_sys::v2::*;
use pagelayer_engine_protocol::types::EngineResult;

use super::{Connection, Owned, constraints, scan, zoned_nanoseconds};

/// Never destroyed, because closing a database may write to it. The process exits instead.
#[derive(Clone)]
pub struct Instance {
    handle: duckdb_v2_instance_handle,
    catalog: String,
    converts_results: bool,
}

// SAFETY: DuckDB synchronizes the calls on an instance.
unsafe impl Send for Instance {}
// SAFETY: as above.
unsafe impl Sync for Instance {}

impl Instance {
    pub fn create(options: &[(&str, String)]) -> EngineResult<Self> {
        let (names, values): (Vec<duckdb_v2_str>, Vec<duckdb_v2_str>) = options
            .iter()
            .map(|(name, value)| (duckdb_v2_str::from(*name), duckdb_v2_str::from(value)))
            .unzip();
        // SAFETY: both arrays have `options.len()` views of live strings.
        let handle = unsafe {
            let environment = get!(duckdb_v2_environment_create())?;
            get!(duckdb_v2_instance_create_with_options(
                environment,
                names.as_ptr(),
                values.as_ptr(),
                options.len() as u64
            ))?
        };
        let instance = Self {
            handle,
            catalog: String::new(),
            converts_results: false,
        };
        let connection = instance.connect()?;
        scan::register_functions(&connection)?;
        constraints::register_function(&connection)?;
        zoned_nanoseconds::register_casts(&connection)?;
        Ok(instance)
    }

    /// Attaches `path` as the default database of later connections.
    pub fn attach(&mut self, name: &str, path: &str, options: &[(&str, &str)]) -> EngineResult<()> {
        name.clone_into(&mut self.catalog);
        self.attach_default(path, options)
    }

    /// Gives the results of later connections the types of [`pagelayer_values::export`].
    pub fn enable_result_conversion(&mut self) -> EngineResult<()> {
        self.connect()?
            .run("SET GLOBAL arrow_lossless_conversion = true")?;
        self.converts_results = true;
        Ok(())
    }

    /// As `SET GLOBAL`, but it runs no query, so it needs none of the memory under DuckDB's limit.
    pub fn set_option(&self, name: &str, value: &str) -> EngineResult<()> {
        // SAFETY: the config is borrowed from the instance, and the strings outlive the call.
        unsafe {
            call!(duckdb_v2_config_set_option_text(
                get!(duckdb_v2_instance_get_config(self.handle))?,
                &name.into(),
                &value.into(),
                DUCKDB_V2_SETTING_SCOPE::DUCKDB_V2_SETTING_SCOPE_GLOBAL
            ))
        }
    }

    /// No connection may have a transaction.
    pub fn reattach(&self, path: &str) -> EngineResult<()> {
        // SAFETY: the instance and the name outlive the call.
        unsafe {
            call!(duckdb_v2_instance_detach(
                self.handle,
                &(&self.catalog).into()
            ))?
        };
        self.attach_default(path, &[])
    }

    fn attach_default(&self, path: &str, options: &[(&str, &str)]) -> EngineResult<()> {
        // SAFETY: the handles and the strings outlive the calls.
        unsafe {
            let attach_options = Owned::new(
                get!(duckdb_v2_attach_options_create(self.handle))?,
                duckdb_v2_attach_options_destroy,
            );
            for &(key, value) in options {
                call!(duckdb_v2_attach_options_set(
                    attach_options.handle,
                    &key.into(),
                    &value.into()
                ))?;
            }
            call!(duckdb_v2_instance_attach(
                self.handle,
                &(&self.catalog).into(),
                &path.into(),
                attach_options.handle,
                true
            ))
        }
    }

    pub fn connect(&self) -> EngineResult<Connection> {
        // SAFETY: the instance is alive, and the new handle is owned.
        let handle = unsafe {
            Owned::new(
                get!(duckdb_v2_connection_create(self.handle))?,
                duckdb_v2_connection_destroy,
            )
        };
        Ok(Connection::new(
            handle,
            self.catalog.clone(),
            self.converts_results,
        ))
    }
}
