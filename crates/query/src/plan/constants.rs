//! Has DuckDB evaluate the constant expressions of plans, in the request worker, and keeps the results.

use std::sync::Arc;

use arrow::compute::concat_batches;
use pagelayer_analysis::{
    ConstantTime, HourRequest, HourTable, OffsetRequest, Offsets, Plan, Result, Unsupported,
};
use pagelayer_engine_protocol::reader::GeneratedOutput;
use pagelayer_frontend::RequestError;
use pagelayer_reuse::read_stored_values;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::engines::{Settings, Worker};
use crate::execute::{CrashSuspect, Executor};
use crate::statements::convert_error;

/// For the hour tables, and as much for the results of other statements.
const CAPACITY_BYTES: u64 = 4 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;
const MAX_OFFSET_TABLE_COUNT: usize = 4096;
/// A plan's further times are evaluated together, for their exact values.
const MAX_HOUR_TABLE_COUNT: usize = 8;
const MAX_STATEMENT_COUNT: usize = 4;

/// The stored values of each column of a result.
type Columns = Vec<Arc<[Option<i64>]>>;

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<(Settings, HourRequest), Arc<HourTable>> for SizeWeighter {
    fn weight(&self, (_, request): &(Settings, HourRequest), _: &Arc<HourTable>) -> u64 {
        (ENTRY_OVERHEAD_BYTES + request.estimate_memory_bytes()) as u64
    }
}

impl Weighter<(Settings, String), Columns> for SizeWeighter {
    fn weight(&self, (_, sql): &(Settings, String), columns: &Columns) -> u64 {
        let value_bytes: usize = columns
            .iter()
            .map(|column| size_of_val(&**column) + 32)
            .sum();
        (ENTRY_OVERHEAD_BYTES + sql.len() + value_bytes) as u64
    }
}

pub struct ConstantEvaluator {
    executor: Arc<Executor>,
    statement_slots: Semaphore,
    hour_tables: Cache<(Settings, HourRequest), Arc<HourTable>, SizeWeighter>,
    results: Cache<(Settings, String), Columns, SizeWeighter>,
    offsets: Cache<(Settings, OffsetRequest), Option<Offsets>>,
}

/// The query whose constants are evaluated.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub client_sql: &'a str,
    /// They name no object of a snapshot.
    pub settings: &'a Settings,
}

impl ConstantEvaluator {
    pub fn new(executor: Arc<Executor>) -> Self {
        let entry_count = CAPACITY_BYTES as usize / 1024;
        Self {
            executor,
            statement_slots: Semaphore::new(MAX_STATEMENT_COUNT),
            hour_tables: Cache::with_weighter(entry_count, CAPACITY_BYTES, SizeWeighter),
            results: Cache::with_weighter(entry_count, CAPACITY_BYTES, SizeWeighter),
            offsets: Cache::new(MAX_OFFSET_TABLE_COUNT),
        }
    }

    /// Replaces each constant time of `plan` by its value.
    pub async fn evaluate_times(
        self: &Arc<Self>,
        plan: &mut Plan,
        origin: Origin<'_>,
    ) -> Result<()> {
        let times = plan.list_times()?;
        self.evaluate_constants(plan, times, origin).await
    }

    pub async fn evaluate_constants(
        self: &Arc<Self>,
        plan: &mut Plan,
        times: Vec<ConstantTime>,
        origin: Origin<'_>,
    ) -> Result<()> {
        let mut values = vec![None; times.len()];
        for (time, value) in times.iter().zip(&mut values).take(MAX_HOUR_TABLE_COUNT) {
            if let Some((request, microseconds)) = time.split_hour() {
                if let Some(next) = request.predict_next(microseconds) {
                    self.prefetch_hour_table(next, origin);
                }
                let table = self.get_hour_table(request, origin).await;
                *value = table.ok().and_then(|table| table.get_value(microseconds));
            }
        }
        if values.contains(&None) {
            let others = times
                .iter()
                .zip(&values)
                .filter(|(_, value)| value.is_none());
            let sql = ConstantTime::format_query(others.map(|(time, _)| time))?;
            let columns = self.get_result(sql, origin).await?;
            for (value, column) in values
                .iter_mut()
                .filter(|value| value.is_none())
                .zip(columns)
            {
                *value = column.first().copied().flatten();
            }
        }
        plan.set_times(&times, &values);
        Ok(())
    }

    pub async fn has_rows(&self, sql: &str, origin: Origin<'_>) -> Result<bool> {
        let columns = self
            .get_result(format!("SELECT count(*) FROM ({sql})"), origin)
            .await?;
        Ok(*columns[0] != [Some(0)])
    }

    /// `None` unless [`Self::load_offsets`] has run, and then `None` inside if they are irregular.
    pub fn find_offsets(&self, request: OffsetRequest, origin: Origin) -> Option<Option<Offsets>> {
        self.offsets.get(&(origin.settings.clone(), request))
    }

    pub async fn load_offsets(&self, request: OffsetRequest, origin: Origin<'_>) -> Result<()> {
        let load = async {
            let columns = self.run_statement(request.to_sql(), origin).await??;
            Ok::<_, Unsupported>(
                request.parse_offsets(&Vec::from_iter(columns[0].iter().flatten().copied())),
            )
        };
        let key = (origin.settings.clone(), request);
        self.offsets.get_or_insert_async(&key, load).await.map(drop)
    }

    async fn get_hour_table(
        &self,
        request: HourRequest,
        origin: Origin<'_>,
    ) -> Result<Arc<HourTable>> {
        let key = (origin.settings.clone(), request);
        let compute = async {
            // Another minute of the hour can fail, where the request's own does not.
            let columns = self
                .run_statement(key.1.to_sql()?, origin)
                .await?
                .unwrap_or_default();
            Ok(Arc::new(key.1.parse_table(&columns)))
        };
        self.hour_tables.get_or_insert_async(&key, compute).await
    }

    fn prefetch_hour_table(self: &Arc<Self>, request: HourRequest, origin: Origin) {
        let key = (origin.settings.clone(), request);
        if !self.hour_tables.contains_key(&key) && self.statement_slots.available_permits() > 0 {
            let (evaluator, client_sql) = (self.clone(), origin.client_sql.to_owned());
            tokio::spawn(async move {
                let (client_sql, (settings, request)) = (&client_sql, key);
                let origin = Origin {
                    client_sql,
                    settings: &settings,
                };
                // The request that needs the table tries again.
                let _ = evaluator.get_hour_table(request, origin).await;
            });
        }
    }

    async fn get_result(&self, sql: String, origin: Origin<'_>) -> Result<Columns> {
        let key = (origin.settings.clone(), sql);
        let compute = async { self.run_statement(key.1.clone(), origin).await? };
        self.results.get_or_insert_async(&key, compute).await
    }

    /// The outer error is the worker's, and the inner one the statement's.
    async fn run_statement(&self, sql: String, origin: Origin<'_>) -> Result<Result<Columns>> {
        let _slot = self
            .statement_slots
            .acquire()
            .await
            .map_err(convert_error)?;
        metrics::counter!("pagelayer_query_constant_statements_total").increment(1);
        let suspect = CrashSuspect::Rewrite(origin.client_sql);
        let start =
            (self.executor).start_worker_execution(Worker::Request, origin.settings, suspect);
        let mut execution = Box::pin(start).await.map_err(convert_error)?;
        let run =
            execution.run_generated_query(sql, Vec::new(), GeneratedOutput::Intermediate, |_| true);
        let rows = match Box::pin(run).await {
            Ok(Some(rows)) => rows,
            Ok(None) => {
                return Err(Unsupported(
                    "a query of constants returned no result".to_owned(),
                ));
            }
            Err(error @ RequestError::Invalid(_)) => {
                execution.release();
                return Ok(Err(convert_error(error)));
            }
            Err(error) => return Err(convert_error(error)),
        };
        execution.release();
        let batch = concat_batches(&rows.schema, &rows.batches).map_err(convert_error)?;
        let read_column = |column| Ok(read_stored_values(column)?.iter().collect());
        Ok(batch.columns().iter().map(read_column).collect())
    }
}
