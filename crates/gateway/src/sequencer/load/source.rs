//! The writes that are large enough to be staged, and what each does to its table.

use std::sync::Arc;

use super::long_query::LongQuery;
use crate::engine::{QueryTarget, StatementKind, TableName};
use crate::sequencer::api::IngestMode;
use crate::sequencer::append::Load;
use crate::sequencer::catalog::{Catalog, TableSet};
use crate::sequencer::commit::read_integers;
use crate::sequencer::error::Result;
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::Operation;

/// The least size of one value of a query's result, whose file is compressed.
const VALUE_BYTES: u64 = 8;

pub enum StagingSource<'a> {
    /// One load, or several appends to one table.
    Loads(Vec<&'a Load>),
    Query {
        query: &'a LongQuery,
        target: &'a QueryTarget,
        row_count: u64,
    },
}

pub(super) struct StagingTarget {
    pub table: TableName,
    /// The write without its rows, if it creates the table.
    pub creation: Option<Operation>,
    /// What `creation` reads, such as the result of a long query.
    pub read_tables: TableSet,
    pub replaces_table: bool,
}

impl<'a> StagingSource<'a> {
    pub async fn from_query(
        runtime: &Runtime,
        lease: &mut ConnectionLease,
        query: &'a LongQuery,
    ) -> Result<Option<Self>> {
        let (Some(target), true) = (&query.query.target, query.has_result()) else {
            return Ok(None);
        };
        let (table, path) = query.get_result();
        let schema = lease.analyze(&format!("FROM {table}")).await?.result_schema;
        let sql = format!("SELECT system.main.count(*) FROM {table}");
        let row_count = read_integers(&lease.execute_trusted(&sql, None).await?[0], 0)?.value(0);
        let columns = schema.fields();
        let file_bytes = std::fs::metadata(path).map_or(0, |metadata| metadata.len());
        let size_bytes = file_bytes.max(row_count * columns.len() as u64 * VALUE_BYTES);
        // The steps select the result's rows by row id.
        let has_row_ids = !columns.is_empty()
            && !columns
                .iter()
                .any(|column| column.name().eq_ignore_ascii_case("rowid"));
        let is_large = size_bytes > runtime.options.staging_threshold.as_u64();
        Ok((has_row_ids && is_large).then_some(Self::Query {
            query,
            target,
            row_count,
        }))
    }

    pub(super) fn count_rows(&self) -> u64 {
        match self {
            Self::Loads(loads) => loads.iter().map(|load| load.rows.row_count()).sum(),
            Self::Query { row_count, .. } => *row_count,
        }
    }

    pub(super) fn get_query(&self) -> Option<&LongQuery> {
        match self {
            Self::Loads(_) => None,
            Self::Query { query, .. } => Some(query),
        }
    }

    /// Returns `None` if the write does more than add rows to one stored table.
    pub(super) async fn find_target(
        &self,
        catalog: &Catalog,
        lease: &mut ConnectionLease,
    ) -> Result<Option<StagingTarget>> {
        let (operation, replaces_table) = match self {
            Self::Loads(loads) => {
                let load = Load {
                    rows: Arc::new(loads[0].rows.create_empty_copy()),
                    ..loads[0].clone()
                };
                (Operation::Load(load), loads[0].mode == IngestMode::Replace)
            }
            Self::Query { query, target, .. } => {
                query.check_definitions()?;
                (query.create_operation("LIMIT 0"), target.replaces_table)
            }
        };
        let plan = operation.plan(lease, catalog).await?;
        let written = plan.footprint.get_written();
        let is_plain_write = matches!(
            plan.get_kind(),
            None | Some(StatementKind::Insert | StatementKind::CreateTableAs)
        );
        let (Some(table), 1, false, true) = (
            written.names.first(),
            written.names.len(),
            written.is_all,
            is_plain_write,
        ) else {
            return Ok(None);
        };
        let exists = lease.describe_table(&table.to_reference()).await?.is_some();
        let creates_table = plan.footprint.changes_catalog;
        if creates_table && exists && !replaces_table {
            return Ok(None);
        }
        Ok(Some(StagingTarget {
            table: table.clone(),
            creation: creates_table.then_some(operation),
            read_tables: match creates_table {
                true => plan.footprint.read,
                false => TableSet::default(),
            },
            replaces_table,
        }))
    }
}
