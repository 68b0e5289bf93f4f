//! Removes left joins that add no used column, as a view with lookups has for most of its queries.
//!
//! Such a join changes nothing if each row matches at most one. Its key would otherwise multiply
//! the groups of a partial result (journal/partial-results.md).

use std::collections::{BTreeMap, BTreeSet};

use crate::data_type::DataType;
use crate::expression::{ColumnName, Expression, Kind};
use crate::partial::TableRead;
use crate::plan::Plan;
use crate::relation::{JoinKind, Operator, Relation};

/// Each signed type holds all values of the earlier ones.
const INTEGER_TYPES: [&str; 7] = [
    "TINYINT",
    "UTINYINT",
    "SMALLINT",
    "USMALLINT",
    "INTEGER",
    "UINTEGER",
    "BIGINT",
];

/// The column of `operand`, unless a cast of it can fail or make distinct values equal.
fn get_key_column(operand: &Expression) -> Option<&ColumnName> {
    let get_rank = |name| INTEGER_TYPES.iter().position(|other| *other == name);
    match (&operand.kind, &operand.data_type, &*operand.arguments) {
        (
            Kind::Column(name),
            DataType::Integer(_) | DataType::Varchar | DataType::Uuid | DataType::Date,
            _,
        ) => Some(name),
        (Kind::Cast, DataType::Integer(target), [column]) => match column.data_type {
            DataType::Integer(source)
                if get_rank(source)? < get_rank(target)? && !target.starts_with('U') =>
            {
                column.get_column()
            }
            _ => None,
        },
        _ => None,
    }
}

/// Adds the columns of `relation` whose computation cannot fail, so that omitting it hides no error.
fn collect_stored_columns(relation: &Relation, names: &mut BTreeSet<ColumnName>) {
    for input in &relation.inputs {
        collect_stored_columns(input, names);
    }
    match &relation.operator {
        Operator::Scan { columns, .. } => {
            names.extend(columns.iter().map(|(name, _)| name.clone()))
        }
        Operator::UnionAll(columns) => {
            for (name, items) in columns {
                let is_stored = |item| get_key_column(item).is_some_and(|key| names.contains(key));
                if items.iter().all(is_stored) {
                    names.insert(name.clone());
                }
            }
        }
        _ => {}
    }
}

/// If `relation` is a left join on one key of a stored table, which nothing else uses, that key.
fn find_unused_key(
    relation: &Relation,
    use_counts: &BTreeMap<ColumnName, usize>,
    stored_columns: &BTreeSet<ColumnName>,
) -> Option<TableRead> {
    let (Operator::Join(JoinKind::Left, conditions), [_, dimension]) =
        (&relation.operator, &*relation.inputs)
    else {
        return None;
    };
    let ([condition], Operator::Scan { table, columns }) = (&**conditions, &dimension.operator)
    else {
        return None;
    };
    let (Kind::Infix("="), [left, right], [(key, stored_name)]) =
        (&condition.kind, &*condition.arguments, &**columns)
    else {
        return None;
    };
    let operands = [get_key_column(left)?, get_key_column(right)?];
    let is_unused = operands.contains(&key)
        && use_counts[key] == 1
        && operands.iter().all(|name| stored_columns.contains(*name));
    is_unused.then(|| TableRead {
        table: table.clone(),
        columns: vec![stored_name.clone()],
    })
}

impl Plan {
    /// The keys for which [`Self::remove_unused_joins`] would ask.
    pub fn list_unused_join_keys(&mut self) -> Vec<TableRead> {
        let (mut keys, mut has_left_join) = (Vec::new(), false);
        self.relation.visit_operators(&mut |operator| {
            has_left_join |= matches!(operator, Operator::Join(JoinKind::Left, _));
        });
        if has_left_join {
            self.remove_unused_joins(&mut |key| {
                keys.push(key);
                false
            });
        }
        keys
    }

    /// Asks `is_unique` whether the values of a key, apart from NULL, are distinct in the snapshot.
    pub fn remove_unused_joins(&mut self, is_unique: &mut impl FnMut(TableRead) -> bool) {
        let mut use_counts = BTreeMap::new();
        self.visit_expressions(&mut |expression| {
            expression.visit_nodes(&mut |node| {
                if let Some(name) = node.get_column() {
                    *use_counts.entry(name.clone()).or_default() += 1;
                }
            });
        });
        let mut stored_columns = BTreeSet::new();
        collect_stored_columns(&self.relation, &mut stored_columns);
        let mut pending = vec![&mut self.relation];
        while let Some(relation) = pending.pop() {
            while find_unused_key(relation, &use_counts, &stored_columns)
                .is_some_and(&mut *is_unique)
            {
                *relation = relation.inputs.swap_remove(0);
            }
            pending.extend(&mut relation.inputs);
        }
        self.relation.remove_unused_columns(&self.outputs);
    }
}
