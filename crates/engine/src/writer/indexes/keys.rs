//! Finds the index expressions that can give a row another key when DuckDB binds them again.

use serde_json::Value;

use crate::catalog::{get_items, get_path, get_type};

/// `node` and all values in it.
pub fn list_nodes(node: &Value) -> Vec<&Value> {
    let mut nodes = vec![node];
    let mut index = 0;
    while let Some(&node) = nodes.get(index) {
        let fields = node.as_object().into_iter().flat_map(|map| map.values());
        nodes.extend(fields.chain(get_items(node)));
        index += 1;
    }
    nodes
}

/// Describes a conversion in the bound `expressions` that follows the time zone of the connection that
/// bound it, or keeps a pointer to that connection. DuckDB 2.0.1 accepts these in an index.
pub fn find_unstable_conversion(expressions: &Value) -> Option<&'static str> {
    let contains = |logical_type: &Value, key: &str, text: &str| {
        (list_nodes(logical_type).iter()).any(|node| node[key] == text)
    };
    list_nodes(expressions).into_iter().find_map(|node| {
        let (target, source) = (&node["return_type"], &node["children"][0]["return_type"]);
        if contains(target, "id", "VARIANT") {
            Some("a VARIANT value")
        } else if node["type"] != "OPERATOR_CAST" {
            None
        } else if contains(target, "alias", "JSON") && source["id"] != "VARCHAR" {
            Some("a cast to JSON")
        } else if contains(source, "alias", "JSON")
            && (contains(target, "id", "TIMESTAMP WITH TIME ZONE")
                || contains(target, "id", "TIME WITH TIME ZONE"))
        {
            Some("a cast from JSON to a type with a time zone")
        } else {
            None
        }
    })
}

/// A type that the bound `expressions` compute, and for which DuckDB 1.4 or 1.5 may have computed
/// another: a narrower DECIMAL for arithmetic, or DATE for `date_trunc`. An index stores no key type.
pub fn find_version_dependent_type(expressions: &Value) -> Option<&str> {
    (list_nodes(expressions).into_iter())
        .filter(|node| !get_items(&node["children"]).is_empty() && !is_time_truncation(node))
        .filter_map(|node| node["return_type"]["id"].as_str())
        .find(|id| ["DECIMAL", "TIMESTAMP"].contains(id))
}

/// Whether `node` is a `date_trunc` to a part below a day, which is a TIMESTAMP in every version.
fn is_time_truncation(node: &Value) -> bool {
    let name = get_items(&node["qname"]["path"]).last();
    let part = node["children"][0]["value"]["value"].as_str();
    let part = part.unwrap_or_default().to_ascii_lowercase();
    name.is_some_and(|name| name == "date_trunc" || name == "datetrunc")
        && ["hour", "minute", "second", "millisecond", "microsecond"]
            .contains(&part.trim_end_matches('s'))
}

/// The names that DuckDB first looks up among the table's columns, when it binds the serialized `index`.
/// Without such a column, `address.city` on the table `address` is a field of its column `address`.
pub fn list_column_names<'a>(index: &'a Value, catalog: &str) -> Vec<&'a str> {
    let table = index["table"].as_str().unwrap_or_default();
    let schema = get_path(index).into_iter().nth_back(1).unwrap_or_default();
    let get_name = |node: &'a Value| {
        let parts =
            Vec::from_iter((get_items(&node["column_names"]).iter()).filter_map(Value::as_str));
        let is_qualifier =
            |part: &&&str| part.eq_ignore_ascii_case(catalog) || part.eq_ignore_ascii_case(schema);
        let qualifier_count = parts.iter().take(2).take_while(is_qualifier).count();
        let pair = (parts.windows(2).take(qualifier_count + 1))
            .find(|pair| pair[0].eq_ignore_ascii_case(table));
        pair.map(|pair| pair[1]).or(parts.first().copied())
    };
    let nodes = list_nodes(&index["parsed_expressions"]).into_iter();
    nodes.filter_map(get_name).collect()
}

/// A function in the bound `expressions` that needs a connection. A commit computes keys without one, and
/// its error is fatal if it removes them.
pub fn find_connection_function(expressions: &Value) -> Option<&str> {
    list_nodes(expressions).into_iter().find_map(|node| {
        if is_replaced_cast(node) {
            return Some("CAST");
        }
        let name = get_items(&node["qname"]["path"]).last()?.as_str()?;
        let needs_connection = match name {
            "age" => get_items(&node["children"]).len() == 1,
            _ => ["damerau_levenshtein", "editdist3", "levenshtein"].contains(&name),
        };
        needs_connection.then_some(name)
    })
}

/// Whether `node` may use a cast that `pagelayer_duckdb` registers to apply the session's time zone.
fn is_replaced_cast(node: &Value) -> bool {
    let contains_any = |expression: &Value, ids: &[&str]| {
        (list_nodes(get_type(expression)).iter()).any(|node| ids.iter().any(|id| node["id"] == *id))
    };
    let is_cast = |source_ids: &[&str], target_ids: &[&str]| {
        contains_any(&node["children"][0], source_ids) && contains_any(node, target_ids)
    };
    let coarse_ids = ["TIMESTAMP_MS", "TIMESTAMP_S", "TIMESTAMP_SEC"];
    let zoned_ids = ["TIMESTAMPTZ_NS"];
    node["type"] == "OPERATOR_CAST"
        && (is_cast(&["DATE", "TIMESTAMP"], &zoned_ids)
            || is_cast(&coarse_ids, &zoned_ids)
            || is_cast(&zoned_ids, &coarse_ids)
            || is_cast(&zoned_ids, &["TIME WITH TIME ZONE"]))
}
