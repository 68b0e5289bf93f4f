//! A whole query.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_engine_protocol::types::{TableName, quote_identifier};

use crate::error::Result;
use crate::expression::Expression;
use crate::relation::{ColumnNames, Operator, Relation};
use crate::sql::SqlWriter;

#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) relation: Relation,
    pub(crate) outputs: Vec<Expression>,
    pub(crate) output_names: Vec<String>,
    pub(crate) column_names: ColumnNames,
}

impl Plan {
    pub(crate) fn visit_expressions(&mut self, visit: &mut impl FnMut(&mut Expression)) {
        self.outputs.iter_mut().for_each(&mut *visit);
        self.relation.visit_operators(&mut |operator| {
            operator
                .list_expressions()
                .into_iter()
                .for_each(&mut *visit);
        });
    }

    /// Each table that the result depends on, with the stored columns that it depends on.
    pub fn list_reads(&self) -> BTreeMap<TableName, BTreeSet<String>> {
        let (mut reads, mut pending) = (BTreeMap::<_, BTreeSet<_>>::new(), vec![&self.relation]);
        while let Some(relation) = pending.pop() {
            pending.extend(&relation.inputs);
            if let Operator::Scan { table, columns } = &relation.operator {
                let stored_names = columns.iter().map(|(_, stored_name)| stored_name.clone());
                reads.entry(table.clone()).or_default().extend(stored_names);
            }
        }
        reads
    }

    /// A query without views, macros, parameters, variables or clock functions. Its result depends
    /// only on [`Self::list_reads`], the time zone and the calendar.
    pub fn to_sql(&self) -> Result<String> {
        self.format_sql(&[])
    }

    pub(crate) fn format_sql(&self, partial_sources: &[Vec<String>]) -> Result<String> {
        let format_output = |(output, name): (&Expression, &String)| {
            Ok(format!(
                "{} AS {}",
                output.to_sql()?,
                quote_identifier(name)
            ))
        };
        let outputs = self
            .outputs
            .iter()
            .zip(&self.output_names)
            .map(format_output);
        let select_list = Result::<Vec<_>>::from_iter(outputs)?.join(", ");
        SqlWriter { partial_sources }.format_select(&select_list, &self.relation)
    }
}
