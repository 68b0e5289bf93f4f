//! Relational operators. Projections are inlined into the expressions that use them.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagelayer_engine_protocol::types::TableName;

use crate::data_type::DataType;
use crate::expression::{ColumnName, Expression};

pub const COLUMN_PREFIX: &str = "__pl";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    pub operator: Operator,
    pub inputs: Vec<Relation>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operator {
    /// With the stored name of each column.
    Scan {
        table: TableName,
        columns: Vec<(ColumnName, String)>,
    },
    /// The rows of the sources with these indexes, which start with the [`FactScan`](crate::FactScan)s.
    Partials {
        scan_indexes: std::ops::Range<usize>,
        columns: Vec<ColumnName>,
        /// The keys precede the states. `None` for the rows of a stored table.
        key_count: Option<usize>,
    },
    SingleRow,
    Filter(Vec<Expression>),
    Join(JoinKind, Vec<Expression>),
    /// Adds a column to the first input: `value IN (SELECT item FROM second input)`.
    Mark {
        column: ColumnName,
        value: Expression,
        item: Expression,
    },
    Aggregate {
        groups: Vec<(ColumnName, Expression)>,
        calls: Vec<Call>,
    },
    Window(Vec<Call>),
    Order(Vec<SortKey>),
    Limit {
        count: Option<u64>,
        offset: u64,
    },
    /// Each column has one expression for each input. With one input, this is a projection.
    UnionAll(Vec<(ColumnName, Vec<Expression>)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

/// A call of an aggregate function or a window function.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub column: ColumnName,
    pub function: Arc<str>,
    pub data_type: DataType,
    pub arguments: Vec<Expression>,
    pub is_distinct: bool,
    pub filter: Option<Expression>,
    pub window: Option<WindowClause>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WindowClause {
    pub partitions: Vec<Expression>,
    pub order: Vec<SortKey>,
    /// Its SQL.
    pub frame: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortKey {
    pub expression: Expression,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// Creates the names of a plan's columns.
#[derive(Clone, Debug, Default)]
pub struct ColumnNames(usize);

impl ColumnNames {
    pub fn create_name(&mut self) -> ColumnName {
        self.0 += 1;
        format!("{COLUMN_PREFIX}{}", self.0).into()
    }
}

impl Call {
    pub fn new(
        column: ColumnName,
        function: &str,
        data_type: DataType,
        arguments: Vec<Expression>,
    ) -> Self {
        Self {
            column,
            function: function.into(),
            data_type,
            arguments,
            is_distinct: false,
            filter: None,
            window: None,
        }
    }

    pub fn get_result(&self) -> Expression {
        Expression::create_column(self.column.clone(), self.data_type.clone())
    }

    pub fn list_expressions(&mut self) -> impl Iterator<Item = &mut Expression> {
        let window_items = self.window.iter_mut().flat_map(|window| {
            let keys = window.order.iter_mut().map(|key| &mut key.expression);
            window.partitions.iter_mut().chain(keys)
        });
        (self.arguments.iter_mut())
            .chain(&mut self.filter)
            .chain(window_items)
    }
}

impl Operator {
    pub fn list_expressions(&mut self) -> Vec<&mut Expression> {
        match self {
            Self::Scan { .. } | Self::Partials { .. } | Self::SingleRow | Self::Limit { .. } => {
                Vec::new()
            }
            Self::Filter(conditions) | Self::Join(_, conditions) => Vec::from_iter(conditions),
            Self::Mark { value, item, .. } => vec![value, item],
            Self::Aggregate { groups, calls } => (groups.iter_mut().map(|(_, group)| group))
                .chain(calls.iter_mut().flat_map(Call::list_expressions))
                .collect(),
            Self::Window(calls) => calls.iter_mut().flat_map(Call::list_expressions).collect(),
            Self::Order(keys) => keys.iter_mut().map(|key| &mut key.expression).collect(),
            Self::UnionAll(columns) => columns.iter_mut().flat_map(|(_, items)| items).collect(),
        }
    }

    pub fn apply_to(self, inputs: impl Into<Vec<Relation>>) -> Relation {
        Relation {
            operator: self,
            inputs: inputs.into(),
        }
    }
}

impl Relation {
    /// Visits each operator before its inputs.
    pub fn visit_operators(&mut self, visit: &mut impl FnMut(&mut Operator)) {
        visit(&mut self.operator);
        self.inputs
            .iter_mut()
            .for_each(|input| input.visit_operators(visit));
    }

    /// Removes the columns and calls on which `outputs` and the number of rows do not depend.
    pub fn remove_unused_columns(&mut self, outputs: &[Expression]) {
        let mut used = list_columns(outputs);
        self.visit_operators(&mut |operator| {
            match operator {
                Operator::Scan { columns, .. } => columns.retain(|(name, _)| used.contains(name)),
                Operator::UnionAll(columns) => columns.retain(|(name, _)| used.contains(name)),
                Operator::Aggregate { calls, .. } | Operator::Window(calls) => {
                    calls.retain(|call| used.contains(&call.column));
                }
                _ => {}
            }
            used.extend(list_columns(
                operator.list_expressions().into_iter().map(|item| &*item),
            ));
        });
    }
}

pub fn list_columns<'a>(
    expressions: impl IntoIterator<Item = &'a Expression>,
) -> BTreeSet<ColumnName> {
    let mut columns = BTreeSet::new();
    for expression in expressions {
        expression.visit_nodes(&mut |node| columns.extend(node.get_column().cloned()));
    }
    columns
}
