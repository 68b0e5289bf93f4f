//! Finds the columns that become constants when the optimizer pushes a filter through a projection.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::catalog::{get_items, get_type};
use crate::guard::planner_faults::has_node;

/// They bound the work on a plan. Beyond them, a constant's value counts as unknown.
const MAX_PATH_COUNT: usize = 64;
const MAX_CONSTANT_BYTES: usize = 16 << 10;

/// By column index, the constants that a filter finds on one path to a scan.
pub type Constants = BTreeMap<usize, Value>;

#[derive(Clone, Default)]
struct Columns {
    count: usize,
    /// Each branch of a union and each side of a join is another path.
    paths: Vec<Constants>,
}

/// The constants among the input columns of each operator of one plan.
#[derive(Default)]
pub struct ConstantColumns {
    by_operator: BTreeMap<*const Value, Vec<Constants>>,
    by_cte_index: BTreeMap<usize, Columns>,
}

impl ConstantColumns {
    pub fn from_plan(root: &Value) -> Self {
        let mut columns = Self::default();
        columns.add_operator(root);
        columns
    }

    /// `None` unless `node` is an operator.
    pub fn get_paths(&self, node: &Value) -> Option<&[Constants]> {
        (self.by_operator.get(&std::ptr::from_ref(node))).map(Vec::as_slice)
    }

    /// Returns the output columns of `operator`.
    fn add_operator(&mut self, operator: &Value) -> Columns {
        let name = operator["type"].as_str().unwrap_or_default();
        let is_set_operation = matches!(
            name,
            "LOGICAL_UNION" | "LOGICAL_EXCEPT" | "LOGICAL_INTERSECT"
        );
        let (mut input, mut first_count) = (Columns::default(), 0);
        for (index, child) in get_items(&operator["children"]).iter().enumerate() {
            let columns = self.add_operator(child);
            if index == 0 {
                first_count = columns.count;
                if name == "LOGICAL_MATERIALIZED_CTE" {
                    (self.by_cte_index).insert(get_number(&operator["table_index"]), columns);
                    continue;
                }
            }
            let offset = if is_set_operation { 0 } else { input.count };
            input.count = offset + columns.count;
            input.paths.extend(columns.paths.into_iter().map(|path| {
                Constants::from_iter(
                    path.into_iter()
                        .map(|(index, value)| (offset + index, value)),
                )
            }));
        }
        input.paths = limit_paths(input.paths);
        (self.by_operator).insert(operator, input.paths.clone());

        let count_items = |field: &str| get_items(&operator[field]).len();
        let create_columns = |count, paths| Columns { count, paths };
        let join_type = operator["join_type"].as_str().unwrap_or_default();
        match name.trim_start_matches("LOGICAL_") {
            // No scan is below these constants.
            "PROJECTION" if operator["children"][0]["type"] == "LOGICAL_DUMMY_SCAN" => {
                create_columns(count_items("expressions"), Vec::new())
            }
            "PROJECTION" => create_columns(
                count_items("expressions"),
                project_paths(&operator["expressions"], input.paths),
            ),
            "AGGREGATE_AND_GROUP_BY" => create_columns(
                (["groups", "expressions", "grouping_functions"].map(count_items))
                    .iter()
                    .sum(),
                project_paths(&operator["groups"], input.paths),
            ),
            "WINDOW" | "UNNEST" => {
                create_columns(input.count + count_items("expressions"), input.paths)
            }
            "CTE_REF" => {
                let columns = self.by_cte_index.get(&get_number(&operator["cte_index"]));
                let paths = columns.map(|columns| columns.paths.clone());
                create_columns(count_items("chunk_types"), paths.unwrap_or_default())
            }
            "GET" => create_columns(
                count_items("column_indexes").max(1) + count_items("projected_input"),
                Vec::new(),
            ),
            "CHUNK_GET" | "DELIM_GET" => create_columns(count_items("chunk_types"), Vec::new()),
            "EXPRESSION_GET" => create_columns(count_items("expr_types"), Vec::new()),
            "RECURSIVE_CTE" => create_columns(first_count, Vec::new()),
            "DUMMY_SCAN" => create_columns(1, Vec::new()),
            _ if ["SEMI", "ANTI", "MARK"].contains(&join_type) => {
                (input.paths).retain(|path| path.keys().all(|index| *index < first_count));
                create_columns(first_count + usize::from(join_type == "MARK"), input.paths)
            }
            _ => input,
        }
    }
}

/// The plan omits a zero.
fn get_number(value: &Value) -> usize {
    value.as_u64().unwrap_or_default() as usize
}

fn create_unknown_constant(expression: &Value) -> Value {
    json!({"type": "UNKNOWN_CONSTANT", "return_type": get_type(expression)})
}

/// Removes the paths without a constant and the repeated ones.
fn limit_paths(paths: Vec<Constants>) -> Vec<Constants> {
    let mut distinct_paths = Vec::new();
    for path in &paths {
        if distinct_paths.len() == MAX_PATH_COUNT {
            let constants = paths.iter().flatten();
            return vec![Constants::from_iter(
                constants.map(|(index, value)| (*index, create_unknown_constant(value))),
            )];
        }
        if !path.is_empty() && !distinct_paths.contains(&path) {
            distinct_paths.push(path);
        }
    }
    Vec::from_iter(distinct_paths.into_iter().cloned())
}

fn project_paths(expressions: &Value, mut paths: Vec<Constants>) -> Vec<Constants> {
    paths.push(Constants::new());
    let project_path = |path: &Constants| {
        let expressions = get_items(expressions).iter().enumerate();
        Constants::from_iter(expressions.filter_map(|(index, expression)| {
            let constant = substitute_constants(expression, path)?;
            Some(match constant.to_string().len() > MAX_CONSTANT_BYTES {
                true => (index, create_unknown_constant(&constant)),
                false => (index, constant),
            })
        }))
    };
    limit_paths(Vec::from_iter(paths.iter().map(project_path)))
}

/// `expression` with `constants` in place of its columns, if it may then become constant.
pub fn substitute_constants(expression: &Value, constants: &Constants) -> Option<Value> {
    let find_constant = |column: &Value| {
        (constants.get(&get_number(&column["index"])))
            .filter(|constant| get_type(constant) == get_type(column))
    };
    if !may_become_constant(expression, &|column| find_constant(column).is_some()) {
        return None;
    }
    let mut output = expression.clone();
    let mut nodes = vec![&mut output];
    while let Some(node) = nodes.pop() {
        if node.get("type").is_some_and(|name| name == "BOUND_REF") {
            if let Some(constant) = find_constant(node) {
                *node = constant.clone();
            }
            continue;
        }
        match node {
            Value::Object(fields) => nodes.extend(fields.values_mut()),
            Value::Array(items) => nodes.extend(items),
            _ => {}
        }
    }
    Some(output)
}

/// The results of a CASE, or the arguments of a COALESCE. Empty for another expression.
pub fn list_branches(expression: &Value) -> Vec<&Value> {
    match expression["type"].as_str().unwrap_or_default() {
        "CASE_EXPR" => Vec::from_iter(
            (get_items(&expression["case_checks"]).iter())
                .map(|check| &check["then_expr"])
                .chain([&expression["else_expr"]]),
        ),
        "OPERATOR_COALESCE" => Vec::from_iter(get_items(&expression["children"])),
        _ => Vec::new(),
    }
}

/// The constants that the optimizer may reduce `expression` to by removing branches. An item still
/// has a column if several operands of one function have branches with columns.
pub fn list_reduced_constants(expression: &Value) -> Vec<Value> {
    let has_column = |root: &Value| has_node(root, |node| node["type"] == "BOUND_REF");
    if !may_become_constant(expression, &|_| false) {
        return Vec::new();
    }
    let branches = list_branches(expression);
    if !branches.is_empty() && has_column(expression) {
        return Vec::from_iter(branches.into_iter().flat_map(list_reduced_constants));
    }
    let children = get_items(&expression["children"]).iter().enumerate();
    let [(index, child)] = Vec::from_iter(children.filter(|(_, child)| has_column(child)))[..]
    else {
        return vec![expression.clone()];
    };
    let mut parent = expression.clone();
    Vec::from_iter(list_reduced_constants(child).into_iter().map(|constant| {
        parent["children"][index] = constant;
        parent.clone()
    }))
}

/// The optimizer removes the branches that a constant rules out.
fn may_become_constant(expression: &Value, is_constant_column: &dyn Fn(&Value) -> bool) -> bool {
    let check = |expression| may_become_constant(expression, is_constant_column);
    let children = get_items(&expression["children"]);
    match expression["type"].as_str().unwrap_or_default() {
        "BOUND_REF" => is_constant_column(expression),
        "CASE_EXPR" => check(&expression["case_checks"][0]["when_expr"]),
        "OPERATOR_COALESCE" => children.first().is_none_or(check),
        "CONJUNCTION_AND" | "CONJUNCTION_OR" => children.iter().any(check),
        _ => children.iter().all(check),
    }
}
