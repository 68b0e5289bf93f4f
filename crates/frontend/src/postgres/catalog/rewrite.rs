//! Replaces the functions, casts and operators of a catalog query with DuckDB's.

use crate::postgres::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result};
use crate::postgres::tokens::{Token, TokenKind, find_symbol, strip_phrase};

const MAX_CALL_DEPTH: usize = 16;
const MAX_QUERY_BYTES: usize = 1 << 20;
const MAX_TOKEN_COUNT: usize = 20_000;

/// `#N` stands for an argument, and `#*` for all.
/// The names inside start with `_`, so they hide none of the client's.
const FUNCTIONS: [(&str, &str); 23] = [
    ("_pg_expandarray", "unnest(list_transform(#0, lambda _item, _position: {x: _item, n: _position}))"),
    ("array_upper", "len(#0)"),
    ("col_description", "(SELECT _column_comment FROM _pg_columns WHERE _oid = #0 AND _number = #1)"),
    ("current_setting", "(SELECT _value FROM pg_settings AS _settings(_setting, _value) WHERE lower(_setting) = lower(#0))"),
    ("format_type", "(SELECT _sql_name
        || if(_type_oid = 1700 AND #1 >= 4, '(' || (#1 - 4) // 65536 || ',' || (#1 - 4) % 65536 || ')', '')
        || if(_array_oid = #0, '[]', '') FROM _pg_types WHERE #0 IN (_type_oid, _array_oid))"),
    ("json_build_object", "json_object#*"),
    ("obj_description", "(SELECT _comment FROM _pg_objects WHERE _oid = #0)"),
    ("pg_encoding_to_char", "'UTF8'"),
    ("pg_get_constraintdef", r"(SELECT regexp_replace(_text, '^([A-Z ]+?) ?\(', '\1 (') FROM _pg_constraints WHERE _constraint_oid = #0)"),
    ("pg_get_expr", "#0"),
    ("pg_get_indexdef", "(SELECT if(coalesce(#1, 0) = 0, 'UNIQUE INDEX USING art (' || array_to_string(_names, ', ') || ')', _names[#1])
        FROM (SELECT _index_oid, list_transform(_key_numbers, lambda k: _columns[k]._column) AS _names
        FROM _pg_constraints JOIN _pg_relations USING (_oid)) WHERE _index_oid = #0)"),
    ("pg_get_partkeydef", "NULL::TEXT"),
    ("pg_get_serial_sequence", "NULL::TEXT"),
    ("pg_get_userbyid", "'pagelayer'"),
    ("pg_get_viewdef", "(SELECT _sql FROM _pg_relations WHERE _oid = #0)"),
    ("pg_relation_size", "NULL::BIGINT"),
    ("pg_table_is_visible", "(#0 // 1024 * 1024 IN (SELECT _oid FROM _pg_relations WHERE list_contains(current_schemas(true), _schema)))"),
    ("pg_table_size", "NULL::BIGINT"),
    ("pg_total_relation_size", "NULL::BIGINT"),
    ("quote_ident", r#"if(regexp_full_match(#0, '[a-z_][a-z0-9_]*'), #0, '"' || replace(#0, '"', '""') || '"')"#),
    ("to_regclass", TO_REGCLASS),
    ("to_regtype", "(SELECT _type_oid FROM _pg_types WHERE #0::TEXT IN (_type_name, _sql_name))"),
    ("version", concat!("'PostgreSQL 15.0 (pagelayer ", env!("CARGO_PKG_VERSION"), ")'")),
];
const TO_REGCLASS: &str = r#"coalesce(TRY_CAST(#0 AS BIGINT), if(suffix(#0::TEXT, 'pg_class'), 1259, NULL),
    (SELECT first(_oid ORDER BY list_position(current_schemas(true), _schema)) FROM _pg_relations
    WHERE lower(replace(#0::TEXT, '"', '')) IN (lower(_schema || '.' || _name), if(list_contains(current_schemas(true), _schema), lower(_name), NULL))))"#;

const PHRASES: [(&str, &str); 13] = [
    ("collate default", ""),
    ("operator ( ~ )", "~"),
    ("operator ( ! ~ )", "!~"),
    (": : name", "::TEXT"),
    ("regclass", "TEXT"),
    ("regnamespace", "TEXT"),
    ("regproc", "TEXT"),
    ("regtype", "TEXT"),
    // JDBC takes an item of `indoption`, which SQLAlchemy needs as text.
    ("tmp . i_indoption [ tmp . ordinal_position - 1 ]", "0"),
    // SQLAlchemy 1.4, which Superset uses, parses the text of an `int2vector`.
    ("ix . indkey : : varchar", "array_to_string(ix.indkey, ' ')"),
    // ADBC compares the name of a function with an OID, and uses a table's alias as its column.
    ("typreceive ! = 0", "true"),
    ("typsend ! = 0", "true"),
    (
        "unnest ( conkey ) as conkeys",
        "unnest(conkey) AS _conkeys(conkeys)",
    ),
];

/// psql looks these features up for each table, with syntax that DuckDB lacks.
const ABSENT_FEATURES: [&str; 3] = [
    "from pg_policy",
    "from pg_publication",
    "from pg_statistic_ext",
];

pub fn rewrite_query(mut tokens: &[Token]) -> Result<String> {
    let mut unqualified = Vec::new();
    while let Some(first) = tokens.first() {
        tokens = strip_phrase(tokens, "pg_catalog .")
            .or(strip_phrase(tokens, "information_schema .")
                .filter(|rest| strip_phrase(rest, "_pg_expandarray").is_some()))
            .filter(|rest| !rest.is_empty())
            .unwrap_or(tokens);
        unqualified.push(Token {
            prefix: first.prefix,
            ..tokens[0]
        });
        tokens = &tokens[1..];
    }
    let from_clause = &unqualified[find_symbol(&unqualified, "from").unwrap_or(0)..];
    if ABSENT_FEATURES
        .iter()
        .any(|phrase| strip_phrase(from_clause, phrase).is_some())
    {
        return Ok("SELECT NULL WHERE false".to_owned());
    }
    rewrite_tokens(&unqualified, 0)
}

fn rewrite_tokens(mut tokens: &[Token], depth: usize) -> Result<String> {
    let mut output = String::new();
    while let Some((first, rest)) = tokens.split_first() {
        let is_operand =
            |token: &Token| matches!(token.kind, TokenKind::String | TokenKind::Parameter(_));
        let text;
        (text, tokens) = if depth > MAX_CALL_DEPTH || tokens.len() > MAX_TOKEN_COUNT {
            return Err(create_size_error());
        } else if first.kind == TokenKind::String
            && output.ends_with('~')
            && !output.ends_with("~~")
        {
            // DuckDB's `~` matches the whole string, and PostgreSQL's any part.
            (format!("('(?s).*(?:' || {} || ').*')", first.text), rest)
        } else if is_operand(first)
            && let Some(rest) = strip_phrase(rest, ": : regclass")
        {
            (fill_template(TO_REGCLASS, &[first.text.to_owned()]), rest)
        } else if let Some([operand, rest @ ..]) = strip_phrase(tokens, "cast (")
            && is_operand(operand)
            && let Some(rest) = strip_phrase(rest, "as regclass )")
        {
            (fill_template(TO_REGCLASS, &[operand.text.to_owned()]), rest)
        } else if let Some(call) = rewrite_call(first, rest, depth)? {
            call
        } else {
            let replace_phrase = |(phrase, text): &(&str, &str)| {
                Some(((*text).to_owned(), strip_phrase(tokens, phrase)?))
            };
            PHRASES
                .iter()
                .find_map(replace_phrase)
                .unwrap_or((first.text.to_owned(), rest))
        };
        output += first.prefix;
        output += &text;
        if output.len() > MAX_QUERY_BYTES {
            return Err(create_size_error());
        }
    }
    Ok(output)
}

fn create_size_error() -> Error {
    let message = format!(
        "a query of pg_catalog can have {MAX_TOKEN_COUNT} tokens, {MAX_QUERY_BYTES} bytes and {MAX_CALL_DEPTH} nested calls"
    );
    Error::new(PROGRAM_LIMIT_EXCEEDED, message)
}

/// Returns the replacement for a call of the function `name`, and the tokens after the call.
fn rewrite_call<'t, 'a>(
    name: &Token,
    tokens: &'t [Token<'a>],
    depth: usize,
) -> Result<Option<(String, &'t [Token<'a>])>> {
    let template = FUNCTIONS.iter().find(|(function, _)| name.is(function));
    let Some(((_, template), tokens)) = template.zip(strip_phrase(tokens, "(")) else {
        return Ok(None);
    };
    let Some(end) = find_symbol(tokens, ")") else {
        return Ok(None);
    };
    let (mut arguments, mut start) = (Vec::new(), 0);
    while start < end {
        let argument_end = find_symbol(&tokens[start..end], ",").map_or(end, |index| start + index);
        arguments.push(rewrite_tokens(&tokens[start..argument_end], depth + 1)?);
        start = argument_end + 1;
    }
    Ok(Some((
        fill_template(template, &arguments),
        &tokens[end + 1..],
    )))
}

fn fill_template(template: &str, arguments: &[String]) -> String {
    let mut parts = template.split('#');
    let mut output = parts.next().unwrap_or_default().to_owned();
    for (index, text) in parts.map(|part| part.split_at(1)) {
        let argument = match index.parse::<usize>() {
            Ok(index) => arguments.get(index).map_or("NULL", String::as_str),
            Err(_) => &arguments.join(", "),
        };
        output += &format!("({argument}){text}");
    }
    output
}
