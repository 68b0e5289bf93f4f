//! Arrow batches that the engine's own SQL can scan.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult};
use parking_lot::Mutex;

use crate::map_extensions::restore_map_extensions;
use crate::normalize::normalize_rows;

pub(super) const SERIAL_FUNCTION_NAME: &str = "pagelayer_input";
/// Reports the order of its parts, so DuckDB fills and compresses row groups on several threads.
/// That plan costs small inputs an extra copy.
pub(super) const PARALLEL_FUNCTION_NAME: &str = "pagelayer_parallel_input";
/// Scans only the inputs of [`set_request_inputs`], so a client's SQL may call it.
pub(super) const REQUEST_FUNCTION_NAME: &str = "pagelayer_request_input";
/// DuckDB's default row group size. Each part becomes one full row group.
const PART_ROW_COUNT: usize = 122_880;

static INPUTS: Mutex<BTreeMap<i64, Arc<InputRows>>> = Mutex::new(BTreeMap::new());
static NEXT_INPUT_ID: AtomicI64 = AtomicI64::new(0);

thread_local! {
    static REQUEST_INPUTS: RefCell<Vec<Input>> = const { RefCell::new(Vec::new()) };
    static THREAD_INPUTS: RefCell<Vec<Input>> = const { RefCell::new(Vec::new()) };
}

/// Until the next call, the statements that this thread binds can scan `inputs` by the ids -1, -2
/// and so on. Their SQL can therefore be written before the inputs are registered.
pub fn set_thread_inputs(inputs: Vec<Input>) {
    THREAD_INPUTS.set(inputs);
}

/// Like [`set_thread_inputs`], only while `bind` runs.
pub(super) fn with_thread_inputs<T>(inputs: &mut Vec<Input>, bind: impl FnOnce() -> T) -> T {
    THREAD_INPUTS.with_borrow_mut(|current| std::mem::swap(current, inputs));
    let result = bind();
    THREAD_INPUTS.with_borrow_mut(|current| std::mem::swap(current, inputs));
    result
}

/// Like [`set_thread_inputs`], for the rows that a client's statement may read, by their index.
pub fn set_request_inputs(inputs: Vec<Input>) {
    REQUEST_INPUTS.set(inputs);
}

pub(super) fn find_request_input(index: i64) -> Option<Arc<InputRows>> {
    let index = usize::try_from(index).ok()?;
    find_input(REQUEST_INPUTS.with_borrow(|inputs| Some(inputs.get(index)?.id))?)
}

pub(super) fn find_input(id: i64) -> Option<Arc<InputRows>> {
    let id = match usize::try_from(-1 - id) {
        Ok(index) => THREAD_INPUTS.with_borrow(|inputs| Some(inputs.get(index)?.id))?,
        Err(_) => id,
    };
    INPUTS.lock().get(&id).cloned()
}

/// Rows that SQL can scan until this is dropped. The columns are named `c0`, `c1` and so on.
pub struct Input {
    id: i64,
    rows: Arc<InputRows>,
    function_name: &'static str,
    /// The columns of type `arrow.json`, whose text DuckDB's importer does not validate.
    json_indexes: Vec<usize>,
}

/// Each part but the last has `PART_ROW_COUNT` rows. No batch is empty.
pub(super) type Parts = Arc<[Vec<RecordBatch>]>;

pub(super) struct InputRows {
    pub schema: SchemaRef,
    /// A scan reads those that it finds when it starts.
    pub parts: Mutex<Parts>,
    /// A later execution of the same plan can have other rows.
    pub is_replaceable: bool,
}

fn prepare_rows(rows: Rows) -> EngineResult<Rows> {
    normalize_rows(restore_map_extensions(rows, &[])?)
}

fn split_rows(rows: Rows) -> Parts {
    let (mut parts, mut free_row_count) = (Vec::<Vec<_>>::new(), 0);
    for mut batch in rows.batches {
        while batch.num_rows() > 0 {
            if free_row_count == 0 {
                parts.push(Vec::new());
                free_row_count = PART_ROW_COUNT;
            }
            let row_count = batch.num_rows().min(free_row_count);
            parts
                .last_mut()
                .expect("a part has free rows")
                .push(batch.slice(0, row_count));
            batch = batch.slice(row_count, batch.num_rows() - row_count);
            free_row_count -= row_count;
        }
    }
    parts.into()
}

impl Input {
    pub fn register(rows: Rows) -> EngineResult<Self> {
        Self::register_rows(rows, false)
    }

    pub(super) fn register_replaceable(rows: Rows) -> EngineResult<Self> {
        Self::register_rows(rows, true)
    }

    /// `rows` must have the types of the first rows.
    pub(super) fn replace_rows(&self, rows: Rows) -> EngineResult<()> {
        let rows = prepare_rows(rows)?;
        if rows.schema != self.rows.schema {
            return Err(EngineError::invalid(format!(
                "the input has the schema {}, expected {}",
                rows.schema, self.rows.schema
            )));
        }
        *self.rows.parts.lock() = split_rows(rows);
        Ok(())
    }

    pub(super) fn clear_rows(&self) {
        *self.rows.parts.lock() = Parts::default();
    }

    fn register_rows(rows: Rows, is_replaceable: bool) -> EngineResult<Self> {
        if rows.schema.fields().is_empty() {
            return Err(EngineError::invalid("the input has no columns"));
        }
        let id = NEXT_INPUT_ID.fetch_add(1, Ordering::Relaxed);
        let rows = prepare_rows(rows)?;
        let input = Arc::new(InputRows {
            schema: rows.schema.clone(),
            parts: split_rows(rows).into(),
            is_replaceable,
        });
        let function_name = if input.parts.lock().len() > 1 {
            PARALLEL_FUNCTION_NAME
        } else {
            SERIAL_FUNCTION_NAME
        };
        let fields = input.schema.fields();
        let json_indexes = (0..fields.len())
            .filter(|&index| fields[index].extension_type_name() == Some("arrow.json"))
            .collect();
        INPUTS.lock().insert(id, input.clone());
        Ok(Self {
            id,
            rows: input,
            function_name,
            json_indexes,
        })
    }

    pub fn to_sql(&self) -> String {
        let scan = format!("system.main.{}({})", self.function_name, self.id);
        if self.json_indexes.is_empty() {
            return scan;
        }
        // A user type can have either name.
        let create_cast =
            |index| format!("c{index}::system.main.text::system.main.json AS c{index}");
        let casts = Vec::from_iter(self.json_indexes.iter().map(create_cast));
        format!("(SELECT * REPLACE ({}) FROM {scan})", casts.join(", "))
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        let rows = INPUTS.lock().remove(&self.id);
        drop(rows);
    }
}
