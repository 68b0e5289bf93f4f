//! Disables the rule that turns a filter on `row_number()` into an aggregate, for a window over a join.
//!
//! The rule fetches the other columns from one input of the join, and can take a column of the other
//! input for the join key. Without a join it is right, and 20 times as fast as the window.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::EngineResult;
use parking_lot::Mutex;
use serde_json::Value;

use crate::catalog::get_items;
use crate::duckdb::{Connection, Instance};

pub const OPTIMIZERS_SETTING: &str = "disabled_optimizers";
const RULE_NAME: &str = "top_n_window_elimination";

/// The setting is global, so the statements that are planned meanwhile lack the rule too.
pub struct RuleSwitch {
    instance: Instance,
    /// The number of [`DisabledRule`] values, and the setting without them.
    state: Mutex<(usize, String)>,
}

pub struct DisabledRule<'a>(&'a RuleSwitch);

impl RuleSwitch {
    pub fn new(instance: &Instance) -> Self {
        Self {
            instance: instance.clone(),
            state: Mutex::default(),
        }
    }

    /// `connection` belongs to the instance.
    pub fn disable_rule(&self, connection: &Connection) -> EngineResult<DisabledRule<'_>> {
        let (user_count, original) = &mut *self.state.lock();
        if *user_count == 0 {
            let sql = format!("SELECT system.main.current_setting('{OPTIMIZERS_SETTING}')");
            *original = connection.query_value(&sql, &[])?.unwrap_or_default();
            self.instance
                .set_option(OPTIMIZERS_SETTING, &format!("{original},{RULE_NAME}"))?;
        }
        *user_count += 1;
        Ok(DisabledRule(self))
    }
}

impl Drop for DisabledRule<'_> {
    fn drop(&mut self) {
        let (user_count, original) = &mut *self.0.state.lock();
        *user_count -= 1;
        if *user_count == 0 {
            // A rule that stays disabled changes no result.
            let _ = self.0.instance.set_option(OPTIMIZERS_SETTING, original);
        }
    }
}

/// What the rule can reach from an operator. It does not pass an aggregate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Nothing,
    Rows,
    JoinedRows,
}

pub fn numbers_joined_rows(plan: &Value) -> bool {
    let mut is_found = false;
    compute_reach(plan, &mut BTreeMap::new(), &mut is_found);
    is_found
}

fn compute_reach(node: &Value, ctes: &mut BTreeMap<u64, Reach>, is_found: &mut bool) -> Reach {
    let get_index = |field: &str| node[field].as_u64().unwrap_or(0);
    let operator = node["type"].as_str().unwrap_or_default();
    let mut inputs = Vec::new();
    for child in get_items(&node["children"]) {
        let reach = compute_reach(child, ctes, is_found);
        if operator == "LOGICAL_MATERIALIZED_CTE" && !ctes.contains_key(&get_index("table_index")) {
            ctes.insert(get_index("table_index"), reach);
        } else {
            inputs.push(reach);
        }
    }
    let reach = inputs.iter().copied().max().unwrap_or(Reach::Nothing);
    match operator.trim_start_matches("LOGICAL_") {
        "AGGREGATE_AND_GROUP_BY" => Reach::Nothing,
        "CTE_REF" => *ctes.get(&get_index("cte_index")).unwrap_or(&Reach::Rows),
        "GET" | "UNNEST" | "WINDOW" => {
            let is_row_number = |call: &Value| call["type"] == "WINDOW_ROW_NUMBER";
            *is_found |= reach == Reach::JoinedRows
                && get_items(&node["expressions"]).iter().any(is_row_number);
            reach.max(Reach::Rows)
        }
        name if (name.ends_with("JOIN") || name == "CROSS_PRODUCT")
            && !inputs.contains(&Reach::Nothing) =>
        {
            Reach::JoinedRows
        }
        _ => reach,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn aggregate_between_the_window_and_a_scan_keeps_the_rule() {
        let scan = json!({"type": "LOGICAL_GET"});
        let join =
            |left: &Value| json!({"type": "LOGICAL_CROSS_PRODUCT", "children": [left, scan]});
        let group = |input| json!({"type": "LOGICAL_AGGREGATE_AND_GROUP_BY", "children": [input]});
        let inputs = [join(&scan), group(join(&scan)), join(&group(scan.clone()))];
        let results = inputs.map(|input| {
            let calls = [json!({"type": "WINDOW_ROW_NUMBER"})];
            numbers_joined_rows(
                &json!({"type": "LOGICAL_WINDOW", "expressions": calls, "children": [input]}),
            )
        });
        assert_eq!(results, [true, false, false]);
    }
}
