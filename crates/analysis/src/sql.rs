//! Writes a relation as SQL.

use pagelayer_engine_protocol::types::quote_identifier;

use crate::error::{Result, Unsupported};
use crate::expression::{Expression, join_expressions, qualify_function};
use crate::relation::{Call, JoinKind, Operator, Relation, SortKey};

/// Writes the statements of one plan.
pub struct SqlWriter<'a> {
    /// For each fact scan, the queries whose union has its partial rows. No list is empty.
    pub partial_sources: &'a [Vec<String>],
}

impl SqlWriter<'_> {
    /// `SELECT select_list FROM relation`.
    pub fn format_select(&self, select_list: &str, mut relation: &Relation) -> Result<String> {
        let mut clauses = Vec::new();
        if let Operator::Limit { count, offset } = relation.operator {
            clauses.extend((offset > 0).then(|| format!(" OFFSET {offset}")));
            clauses.extend(count.map(|count| format!(" LIMIT {count}")));
            relation = &relation.inputs[0];
        }
        if let Operator::Order(keys) = &relation.operator {
            clauses.push(format_order(keys)?);
            relation = &relation.inputs[0];
        }
        let mut conditions = Vec::new();
        while let Operator::Filter(more_conditions) = &relation.operator {
            conditions.splice(0..0, more_conditions);
            relation = &relation.inputs[0];
        }
        if !conditions.is_empty() {
            clauses.push(format!(" WHERE {}", join_expressions(conditions, " AND ")?));
        }
        clauses.reverse();
        let source = self.format_source(relation)?;
        Ok(format!(
            "SELECT {select_list} FROM {source}{}",
            clauses.concat()
        ))
    }

    fn format_source(&self, relation: &Relation) -> Result<String> {
        let query = match (&relation.operator, &*relation.inputs) {
            (Operator::Scan { table, columns }, []) => {
                let format_column = |(name, stored): &(_, String)| {
                    format!("{} AS {name}", quote_identifier(stored))
                };
                let select_list = join_items(columns.iter().map(format_column).map(Ok))?;
                format!("SELECT {select_list} FROM {}", table.to_sql())
            }
            (
                Operator::Partials {
                    scan_indexes,
                    columns,
                    ..
                },
                [],
            ) => {
                let sources = self.partial_sources[scan_indexes.clone()].concat();
                let (sources, columns) = (sources.join(" UNION ALL "), columns.join(", "));
                return Ok(format!(
                    "({sources}) AS partials{}({columns})",
                    scan_indexes.start
                ));
            }
            (Operator::SingleRow, []) => "SELECT true".to_owned(),
            (Operator::Filter(_) | Operator::Order(_) | Operator::Limit { .. }, [_]) => {
                self.format_select("*", relation)?
            }
            (Operator::Join(kind, conditions), [left, right]) => {
                let (left, right) = (self.format_source(left)?, self.format_source(right)?);
                left + &format_join(*kind, &right, conditions)?
            }
            (
                Operator::Mark {
                    column,
                    value,
                    item,
                },
                [input, subquery],
            ) => {
                let subquery = self.format_select(&item.to_sql()?, subquery)?;
                let value = value.to_sql()?;
                self.format_select(&format!("*, {value} IN ({subquery}) AS {column}"), input)?
            }
            (Operator::Aggregate { groups, calls }, [_])
                if groups.is_empty() && calls.is_empty() =>
            {
                "SELECT true".to_owned()
            }
            (Operator::Aggregate { groups, calls }, [input]) => {
                let items = (groups.iter())
                    .map(|(name, group)| Ok(format!("{} AS {name}", group.to_sql()?)))
                    .chain(calls.iter().map(format_named_call));
                self.format_select(&join_items(items)?, &enclose_ordered(input))?
                    + &format_grouping(groups.len())
            }
            (Operator::Window(calls), [input]) => {
                let calls = join_items(calls.iter().map(format_named_call))?;
                self.format_select(&format!("*, {calls}"), &enclose_ordered(input))?
            }
            (Operator::UnionAll(columns), inputs) => {
                let format_branch = |(index, input): (usize, _)| {
                    let items = (columns.iter())
                        .map(|(name, items)| Ok(format!("{} AS {name}", items[index].to_sql()?)));
                    Ok(format!(
                        "({})",
                        self.format_select(&join_items(items)?, input)?
                    ))
                };
                let branches = inputs.iter().enumerate().map(format_branch);
                Result::<Vec<_>>::from_iter(branches)?.join(" UNION ALL ")
            }
            _ => {
                return Err(Unsupported::from_construct(
                    "an operator with unexpected inputs",
                ));
            }
        };
        Ok(format!("({query})"))
    }
}

/// The text that follows the first input of a join.
pub fn format_join(kind: JoinKind, source: &str, conditions: &[Expression]) -> Result<String> {
    let kind = match kind {
        JoinKind::Inner => "INNER",
        JoinKind::Left => "LEFT",
        JoinKind::Full => "FULL",
        JoinKind::Semi => "SEMI",
        JoinKind::Anti => "ANTI",
    };
    let condition = match conditions.is_empty() {
        true => "true".to_owned(),
        false => join_expressions(conditions, " AND ")?,
    };
    Ok(format!(" {kind} JOIN {source} ON {condition}"))
}

/// In one SELECT, `ORDER BY` and `LIMIT` would follow the aggregation. A filter forces a subquery.
fn enclose_ordered(input: &Relation) -> std::borrow::Cow<'_, Relation> {
    match input.operator {
        Operator::Order(_) | Operator::Limit { .. } => {
            std::borrow::Cow::Owned(Operator::Filter(Vec::new()).apply_to([input.clone()]))
        }
        _ => std::borrow::Cow::Borrowed(input),
    }
}

/// A select list cannot be empty.
fn join_items(items: impl Iterator<Item = Result<String>>) -> Result<String> {
    let items: Vec<_> = Result::from_iter(items)?;
    Ok(if items.is_empty() {
        "true".to_owned()
    } else {
        items.join(", ")
    })
}

/// Groups by the first `group_count` items of the select list.
pub fn format_grouping(group_count: usize) -> String {
    let positions = Vec::from_iter((1..=group_count).map(|position| position.to_string()));
    match group_count {
        0 => String::new(),
        _ => format!(" GROUP BY {}", positions.join(", ")),
    }
}

fn format_order(keys: &[SortKey]) -> Result<String> {
    let format_key = |key: &SortKey| {
        let direction = if key.is_descending { "DESC" } else { "ASC" };
        let null_position = if key.has_nulls_first { "FIRST" } else { "LAST" };
        Ok(format!(
            "{} {direction} NULLS {null_position}",
            key.expression.to_sql()?
        ))
    };
    match keys {
        [] => Ok(String::new()),
        _ => Ok(format!(
            " ORDER BY {}",
            join_items(keys.iter().map(format_key))?
        )),
    }
}

fn format_named_call(call: &Call) -> Result<String> {
    Ok(format!("{} AS {}", format_call(call)?, call.column))
}

/// The SQL has the call's type, which can differ from the function's own.
pub fn format_call(call: &Call) -> Result<String> {
    let distinct = if call.is_distinct { "DISTINCT " } else { "" };
    let arguments = join_expressions(&call.arguments, ", ")?;
    let mut sql = format!(
        "{}({distinct}{arguments})",
        qualify_function(&call.function)
    );
    if let Some(filter) = &call.filter {
        sql += &format!(" FILTER (WHERE {})", filter.to_sql()?);
    }
    if let Some(window) = &call.window {
        let partitions = match &*window.partitions {
            [] => String::new(),
            partitions => format!("PARTITION BY {}", join_expressions(partitions, ", ")?),
        };
        sql += &format!(
            " OVER ({partitions}{} {})",
            format_order(&window.order)?,
            window.frame
        );
    }
    Ok(format!("CAST({sql} AS {})", call.data_type))
}
