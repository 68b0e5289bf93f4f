//! Turns a decomposition into a query that reads only its inputs, so that its plan can be kept.
//!
//! Its text has no time bound of a fact scan, so it recurs while a window moves.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::reader::format_input_table;
use pagelayer_engine_protocol::types::{TableName, quote_identifier};

use crate::aggregation::{Decomposition, decode_column};
use crate::data_type::DataType;
use crate::error::{Result, Unsupported};
use crate::expression::{ColumnName, Expression, Kind};
use crate::partial::{TableRead, get_merge_function};
use crate::plan::Plan;
use crate::relation::{Call, ColumnNames, Operator, Relation};
use crate::transport::get_transport_type;

/// Its first inputs are the partial rows of the decomposition's scans, each with one row for each
/// distinct key. The rows of `tables` follow.
#[derive(Debug)]
pub struct FinalQuery {
    pub sql: String,
    pub tables: Vec<TableInput>,
}

/// All rows of some columns of a stored table, in their transport types.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableInput {
    pub read: TableRead,
    select_list: String,
}

impl TableInput {
    /// `table` is the stored table, or a copy of it.
    pub fn to_sql(&self, table: &TableName) -> String {
        format!("SELECT {} FROM {}", self.select_list, table.to_sql())
    }
}

impl Decomposition {
    pub fn to_final_query(&self) -> Result<FinalQuery> {
        let mut plan = self.plan.clone();
        let (types, mut tables) = (list_column_types(&mut plan), Vec::new());
        let mut pending = vec![&mut plan.relation];
        while let Some(relation) = pending.pop() {
            if let Operator::Scan { table, columns } = &relation.operator {
                let input_index = self.scans.len() + tables.len();
                let names = &mut plan.column_names;
                let (input, replacement) =
                    replace_scan(table, columns, &types, input_index, names)?;
                tables.push(input);
                *relation = replacement;
                continue;
            }
            if let Some(projection) = find_equal_projection(relation) {
                relation.operator = projection;
            }
            pending.extend(&mut relation.inputs);
        }
        let sources = list_input_sources(self.scans.len() + tables.len());
        Ok(FinalQuery {
            sql: plan.format_sql(&sources)?,
            tables,
        })
    }
}

fn list_input_sources(input_count: usize) -> Vec<Vec<String>> {
    Vec::from_iter(
        (0..input_count).map(|index| vec![format!("FROM {}", format_input_table(index))]),
    )
}

/// A scan does not record the types of its columns, but each reference does.
fn list_column_types(plan: &mut Plan) -> BTreeMap<ColumnName, DataType> {
    let mut types = BTreeMap::new();
    plan.visit_expressions(&mut |expression| {
        expression.visit_nodes(&mut |node| {
            if let Some(name) = node.get_column() {
                types.insert(name.clone(), node.data_type.clone());
            }
        });
    });
    types
}

fn replace_scan(
    table: &TableName,
    columns: &[(ColumnName, String)],
    types: &BTreeMap<ColumnName, DataType>,
    input_index: usize,
    names: &mut ColumnNames,
) -> Result<(TableInput, Relation)> {
    let (mut items, mut stored_names) = (Vec::new(), Vec::new());
    let (mut input_names, mut projection) = (Vec::new(), Vec::new());
    for (name, stored_name) in columns {
        let Some(data_type) = types.get(name) else {
            continue;
        };
        let transport_type = get_transport_type(data_type).map_err(|_| {
            Unsupported::from_construct(format!("a joined column of type {data_type}"))
        })?;
        let column = quote_identifier(stored_name);
        items.push(format!("CAST({column} AS {transport_type})"));
        stored_names.push(stored_name.clone());
        let input_name = names.create_name();
        projection.push((name.clone(), vec![decode_column(&input_name, data_type)]));
        input_names.push(input_name);
    }
    if items.is_empty() {
        items.push("true".to_owned());
        input_names.push(names.create_name());
    }
    let input = TableInput {
        read: TableRead {
            table: table.clone(),
            columns: stored_names,
        },
        select_list: items.join(", "),
    };
    let source = Operator::Partials {
        scan_indexes: input_index..input_index + 1,
        columns: input_names,
        key_count: None,
    };
    let relation = Operator::UnionAll(projection).apply_to([source.apply_to([])]);
    Ok((input, relation))
}

/// If `relation` groups one scan's partial rows by all of their keys, each group has one row.
/// DuckDB's hash table would take longer than all the rest of a typical statement.
fn find_equal_projection(relation: &Relation) -> Option<Operator> {
    let (Operator::Aggregate { groups, calls }, [input]) = (&relation.operator, &*relation.inputs)
    else {
        return None;
    };
    let Operator::Partials {
        scan_indexes,
        columns,
        key_count: Some(key_count),
    } = &input.operator
    else {
        return None;
    };
    let is_grouped = |key: &ColumnName| {
        (groups.iter()).any(|(_, group)| *group == decode_column(key, &group.data_type))
    };
    // Without groups, the result has a row even if the input has none.
    if scan_indexes.len() != 1 || groups.is_empty() || !columns[..*key_count].iter().all(is_grouped)
    {
        return None;
    }
    let values = (calls.iter()).map(|call| Some((call.column.clone(), aggregate_one_row(call)?)));
    let items = groups.iter().cloned().map(Some).chain(values);
    let items = items.map(|item| item.map(|(name, value)| (name, vec![value])));
    Some(Operator::UnionAll(Option::from_iter(items)?))
}

fn aggregate_one_row(call: &Call) -> Option<Expression> {
    let is_merge = get_merge_function(&call.function) == Some(&*call.function);
    match &*call.arguments {
        [value] if is_merge && !call.is_distinct && call.filter.is_none() => Some(Expression::new(
            Kind::Cast,
            call.data_type.clone(),
            [value.clone()],
        )),
        _ => None,
    }
}
