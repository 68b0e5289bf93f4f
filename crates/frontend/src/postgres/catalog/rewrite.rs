//! Walks the syntax tree of a query, resolves the catalog's relations by name, and translates each
//! expression.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use pagelayer_engine_protocol::types::quote_string;
use sqlparser::ast::*;

use super::actions::{Action, CALL_MARKER, create_position_error};
use super::definitions::{RELATIONS, get_input_name};
use super::empty_results::has_empty_sources;
use super::functions::{is_catalog_function, is_session_function, translate_call};
use super::names::*;
use super::operators::{split_type_name, translate_operator};
use super::parse::create_call_query;
use super::scope::*;
use super::session_state::SessionState;
use super::table_filter::{ATTRIBUTES, TableFilter, find_table_filter};
use super::types::{CatalogType, find_type};
use crate::postgres::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result, UNDEFINED_TABLE};

/// A template may repeat its arguments, so nested calls grow exponentially.
const MAX_GENERATED_BYTES: usize = 4 << 20;
/// `*` tracks the types of this many columns.
const MAX_COLUMN_COUNT: usize = 1664;
/// The scalar functions that clients call in FROM, where DuckDB allows only table functions.
const SCALAR_SOURCES: [&str; 5] = [
    "current_schema",
    "current_schemas",
    "generate_subscripts",
    "parse_ident",
    "string_to_array",
];

pub struct RewrittenQuery {
    pub sql: String,
    /// It lacks the columns that `*` selects from a user's table.
    pub columns: Columns,
    /// By the index of the result column.
    pub actions: Vec<(usize, Action)>,
    /// Whether it may use columns of the catalog that it does not name.
    pub uses_whole_rows: bool,
    /// See [`has_empty_sources`]. It reads no user's table.
    pub has_empty_sources: bool,
    /// For the only use of `pg_attribute`.
    pub table_filter: Option<TableFilter>,
}

struct Rewriter<'a> {
    session: &'a SessionState,
    scope: Scope,
    /// The common table expressions in scope, innermost last.
    named_queries: Vec<(String, Columns)>,
    open_queries: Vec<OpenQuery>,
    /// The FROM clause of each enclosing SELECT, and the table count of the scope before it.
    open_selects: Vec<(Vec<TableWithJoins>, usize)>,
    /// The result columns of the query that ended last.
    last_columns: Columns,
    catalog_aliases: BTreeSet<String>,
    table_filter: Option<TableFilter>,
    action_count: usize,
    /// It counts only if the query turns out to be a catalog query.
    call_error: Option<Error>,
    generated_bytes: usize,
    uses_catalog: bool,
    uses_session: bool,
    uses_other_tables: bool,
    uses_whole_rows: bool,
}

struct OpenQuery {
    with_clause: Option<With>,
    outer_named_query_count: usize,
    /// Those of its first SELECT.
    columns: Option<Columns>,
    select_depth: usize,
}

/// `None` if `query` is not a catalog query.
pub fn rewrite_query(mut query: Query, session: &SessionState) -> Result<Option<RewrittenQuery>> {
    let actions = list_actions(&query);
    let mut rewriter = Rewriter {
        session,
        scope: Scope::default(),
        named_queries: Vec::new(),
        open_queries: Vec::new(),
        open_selects: Vec::new(),
        last_columns: Vec::new(),
        catalog_aliases: BTreeSet::new(),
        table_filter: None,
        action_count: 0,
        call_error: None,
        generated_bytes: 0,
        uses_catalog: false,
        uses_session: false,
        uses_other_tables: false,
        uses_whole_rows: false,
    };
    if let ControlFlow::Break(error) = VisitMut::visit(&mut query, &mut rewriter) {
        return Err(error);
    }
    if rewriter.action_count != actions.len() {
        return Err(create_position_error());
    }
    let is_catalog_query =
        rewriter.uses_catalog || (rewriter.uses_session && !rewriter.uses_other_tables);
    if !is_catalog_query {
        return Ok(None);
    }
    if let Some(error) = rewriter.call_error {
        return Err(error);
    }
    let sql = query.to_string();
    Ok(Some(RewrittenQuery {
        table_filter: (rewriter.table_filter).filter(|_| sql.matches(ATTRIBUTES).count() == 1),
        sql,
        columns: rewriter.last_columns,
        actions,
        uses_whole_rows: rewriter.uses_whole_rows,
        has_empty_sources: !rewriter.uses_other_tables && has_empty_sources(&query),
    }))
}

fn list_actions(query: &Query) -> Vec<(usize, Action)> {
    let items = query
        .body
        .as_select()
        .into_iter()
        .flat_map(|select| &select.projection);
    (items.map_while(get_expression).enumerate())
        .filter_map(|(index, expression)| Some((index, Action::from_call(expression)?)))
        .collect()
}

impl Rewriter<'_> {
    /// Returns the columns of the relation, if they are known.
    fn resolve_relation(
        &mut self,
        name: &mut ObjectName,
        alias: &mut Option<TableAlias>,
    ) -> ControlFlow<Error, Columns> {
        let parts = list_name_parts(name);
        let (schema, table) = match &parts[..] {
            [table] => match self.named_queries.iter().rfind(|(other, _)| other == table) {
                Some((_, columns)) => return ControlFlow::Continue(columns.clone()),
                None => ("pg_catalog", table),
            },
            [schema, table] => (&**schema, table),
            [database, schema, table] if *database == self.session.database_name => {
                (&**schema, table)
            }
            _ => ("", &String::new()),
        };
        let input_name = get_input_name(schema, table);
        let Some(relation) = RELATIONS
            .get(&input_name)
            .filter(|_| is_catalog_schema(schema))
        else {
            if parts.len() > 1 && is_catalog_schema(schema) {
                let message = format!("relation \"{schema}.{table}\" does not exist");
                return ControlFlow::Break(Error::new(UNDEFINED_TABLE, message));
            }
            self.uses_other_tables = true;
            return ControlFlow::Continue(Vec::new());
        };
        *name = Ident::new(input_name).into();
        let alias = alias.get_or_insert_with(|| create_alias(table));
        self.catalog_aliases
            .insert(alias.name.value.to_ascii_lowercase());
        self.uses_whole_rows |= !alias.columns.is_empty();
        self.uses_catalog = true;
        ControlFlow::Continue(relation.columns.clone())
    }

    fn translate_table_function(&mut self, name: &mut ObjectName, alias: &mut Option<TableAlias>) {
        let Some(function_name) = get_builtin_name(name) else {
            self.uses_other_tables = true;
            return;
        };
        self.uses_catalog |= name.0.drain(..name.0.len() - 1).count() > 0;
        match &*function_name {
            "generate_series" | "unnest" => name_function_column(alias, &function_name),
            _ => self.uses_other_tables = true,
        }
    }

    fn check_size(&self) -> ControlFlow<Error> {
        if self.generated_bytes <= MAX_GENERATED_BYTES {
            return ControlFlow::Continue(());
        }
        let message =
            format!("the translation of the catalog query exceeds {MAX_GENERATED_BYTES} bytes");
        ControlFlow::Break(Error::new(PROGRAM_LIMIT_EXCEEDED, message))
    }

    fn list_output_columns(&self, select: &Select) -> Columns {
        let first_index = self
            .open_selects
            .last()
            .map_or(0, |(_, table_count)| *table_count);
        let (tables, mut columns) = (&self.scope.tables[first_index..], Vec::new());
        for item in &select.projection {
            let qualifier = match item {
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push((alias.value.clone(), self.scope.infer_type(expr)));
                    continue;
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => list_name_parts(name).pop(),
                SelectItem::Wildcard(_) => None,
                _ => continue,
            };
            let selected = (tables.iter())
                .filter(|(alias, _)| qualifier.as_ref().is_none_or(|name| name == alias));
            let free_count = MAX_COLUMN_COUNT.saturating_sub(columns.len());
            columns.extend(
                selected
                    .flat_map(|(_, columns)| columns)
                    .take(free_count)
                    .cloned(),
            );
        }
        columns
    }

    fn translate_expression(&mut self, expression: &mut Expr) -> Result<Option<Expr>> {
        let is_action = Action::from_call(expression).is_some();
        match expression {
            Expr::Identifier(name) => {
                self.uses_whole_rows |= self
                    .catalog_aliases
                    .contains(&name.value.to_ascii_lowercase());
                Ok(translate_operator(&mut self.scope, expression))
            }
            Expr::Function(function) => {
                let Some(name) = get_builtin_name(&function.name) else {
                    return Ok(None);
                };
                self.uses_catalog |= function.name.0.len() > 1 || is_catalog_function(&name);
                self.uses_session |= is_session_function(&name);
                if is_action {
                    self.action_count += 1;
                    let texts = (list_arguments(function).into_iter())
                        .map(|argument| format!(", CAST({argument} AS TEXT)"));
                    return Ok(Some(create_fragment(format!(
                        "['{CALL_MARKER}'{}]",
                        String::from_iter(texts)
                    ))));
                }
                translate_call(&mut self.scope, self.session, function)
            }
            Expr::Subquery(query) => Ok(match self.last_columns[..] {
                [(_, reference @ Some(CatalogType::Reference(_)))] => Some(
                    self.scope
                        .create_typed_fragment(query.to_string(), reference),
                ),
                _ => None,
            }),
            Expr::Cast { data_type, .. } => {
                let name = split_type_name(data_type).0;
                self.uses_catalog |=
                    matches!(find_type(&name), Some((_, CatalogType::Reference(_))))
                        || data_type.to_string().starts_with("pg_catalog.");
                Ok(translate_operator(&mut self.scope, expression))
            }
            _ => Ok(translate_operator(&mut self.scope, expression)),
        }
    }
}

/// WITH and FROM clauses are detached and visited first, because the rest refers to their names.
impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let (mut with_clause, outer_named_query_count) =
            (query.with.take(), self.named_queries.len());
        if let Some(with_clause) = &mut with_clause {
            for definition in &mut with_clause.cte_tables {
                if with_clause.recursive {
                    self.named_queries
                        .push(rename_columns(Vec::new(), &definition.alias));
                }
                VisitMut::visit(&mut definition.query, self)?;
                let columns = std::mem::take(&mut self.last_columns);
                self.named_queries
                    .push(rename_columns(columns, &definition.alias));
            }
        }
        self.open_queries.push(OpenQuery {
            with_clause,
            outer_named_query_count,
            columns: None,
            select_depth: self.open_selects.len(),
        });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let open_query = self.open_queries.pop().expect("the query was entered");
        query.with = open_query.with_clause;
        self.named_queries
            .truncate(open_query.outer_named_query_count);
        self.last_columns = open_query.columns.unwrap_or_default();
        // A query in parentheses is the body of the outer one.
        if let Some(outer) = (self.open_queries.last_mut())
            .filter(|outer| outer.select_depth == open_query.select_depth)
        {
            outer
                .columns
                .get_or_insert_with(|| self.last_columns.clone());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let mut from_clause = std::mem::take(&mut select.from);
        self.open_selects
            .push((Vec::new(), self.scope.tables.len()));
        VisitMut::visit(&mut from_clause, self)?;
        self.open_selects.last_mut().expect("it was pushed").0 = from_clause;
        self.uses_whole_rows |= select.projection.is_empty();
        name_result_columns(select);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for item in &mut select.projection {
            // DuckDB would return one list instead of rows.
            if let SelectItem::ExprWithAlias { expr, .. } = item
                && matches!(expr, Expr::Function(call) if get_builtin_name(&call.name).is_some_and(|name| name == "generate_series"))
            {
                *expr = create_fragment(format!("unnest({expr})"));
            }
        }
        let columns = self.list_output_columns(select);
        if let Some(query) = self.open_queries.last_mut() {
            query.columns.get_or_insert(columns);
        }
        let (from_clause, table_count) = self.open_selects.pop().expect("the SELECT was entered");
        select.from = from_clause;
        // A common table expression could have the name of an input.
        if self.table_filter.is_none() && self.named_queries.is_empty() {
            self.table_filter = find_table_filter(select, &self.scope);
        }
        self.scope.tables.truncate(table_count);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table {
            name, alias, args, ..
        } = factor
            && let Some((function_name, arguments)) = get_builtin_name(name).zip(args.as_mut())
        {
            if function_name == "pg_get_keywords" {
                (*name, *args, self.uses_catalog) = (Ident::new("_pg_keywords").into(), None, true);
            } else if function_name == "pg_partition_ancestors" {
                (*name, self.uses_catalog) = (Ident::new("unnest").into(), true);
                arguments.args = vec![FunctionArg::Unnamed(
                    create_fragment("[]::UINTEGER[]").into(),
                )];
            } else if SCALAR_SOURCES.contains(&&*function_name) {
                name_function_column(alias, &function_name);
                *factor = TableFactor::Derived {
                    lateral: true,
                    subquery: create_call_query(name.clone(), std::mem::take(&mut arguments.args)),
                    alias: alias.take(),
                    sample: None,
                };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let (columns, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: None,
                ..
            } => {
                let default_alias = create_alias(&list_name_parts(name).pop().unwrap_or_default());
                (
                    self.resolve_relation(name, alias)?,
                    alias.clone().or(Some(default_alias)),
                )
            }
            TableFactor::Table { name, alias, .. } | TableFactor::Function { name, alias, .. } => {
                self.translate_table_function(name, alias);
                (Vec::new(), alias.clone())
            }
            TableFactor::UNNEST { alias, .. } => {
                name_function_column(alias, "unnest");
                (Vec::new(), alias.clone())
            }
            TableFactor::Derived { alias, .. } => {
                (std::mem::take(&mut self.last_columns), alias.clone())
            }
            TableFactor::NestedJoin { .. } => return ControlFlow::Continue(()),
            _ => {
                self.uses_whole_rows = true;
                return ControlFlow::Continue(());
            }
        };
        self.generated_bytes += size_of_val(&columns[..]);
        (self.scope.tables).push(rename_columns(columns, &alias.unwrap_or(create_alias(""))));
        self.check_size()
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        match self.translate_expression(expression) {
            Ok(None) => {}
            Ok(Some(replacement)) => {
                self.generated_bytes += replacement.to_string().len();
                *expression = replacement;
            }
            Err(error) => self.call_error = Some(error),
        }
        self.check_size()
    }

    /// The parser prints some strings with consecutive quotes or with backslashes incorrectly.
    fn post_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<Error> {
        if let Value::SingleQuotedString(text)
        | Value::EscapedStringLiteral(text)
        | Value::DollarQuotedString(DollarQuotedString { value: text, .. }) = &value.value
        {
            value.value = Value::Placeholder(quote_string(text));
        }
        ControlFlow::Continue(())
    }
}
