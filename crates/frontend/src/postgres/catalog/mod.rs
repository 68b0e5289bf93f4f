//! PostgreSQL's `pg_catalog` and `information_schema`. DuckDB's own lack relations and functions that
//! clients need, have other type OIDs than the results, and list internal tables.
//! See journal/postgres-catalog.md.
//!
//! A *catalog query* reads one of those relations or calls one of their functions. It is translated
//! to DuckDB's SQL, and runs with the client's token, with the relations as input tables. The text of
//! every other statement is unchanged.

mod actions;
mod definitions;
mod empty_results;
mod functions;
mod inputs;
mod names;
mod operators;
mod parse;
mod rewrite;
mod scope;
mod session_state;
mod store;
mod table_filter;
mod templates;
mod types;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};

pub use self::actions::{Action, ActionRunner};
use self::definitions::{RELATIONS, get_input_name};
use self::empty_results::{EmptyResults, create_key};
use self::functions::{is_catalog_function, is_session_function};
use self::rewrite::{RewrittenQuery, rewrite_query};
use self::scope::is_catalog_schema;
pub use self::session_state::SessionState;
pub use self::store::CatalogStore;
use self::store::RelationLoader;
use self::types::{convert_column, convert_field};
use super::error::Result;
use super::syntax::run_on_large_stack;
use super::tokens::{Token, TokenKind, tokenize_sql};
use crate::{Backend, RequestContext, RequestError, Rows};

const QUERY_KEYWORDS: [&str; 5] = ["select", "with", "from", "values", "("];
const CATALOG_KEYWORDS: [&str; 6] = [
    "current_user",
    "regclass",
    "regnamespace",
    "regproc",
    "regtype",
    "session_user",
];

fn names_catalog_relation(name: &str) -> bool {
    is_catalog_schema(name)
        || (name
            .get(..3)
            .is_some_and(|prefix| prefix.eq_ignore_ascii_case("pg_"))
            && RELATIONS.contains_key(&get_input_name("pg_catalog", &name.to_ascii_lowercase())))
}

/// Holds for every catalog query, so that no other statement pays for parsing.
pub fn may_be_catalog_query(tokens: &[Token]) -> bool {
    let is_catalog_name = |(index, token): (usize, &Token)| {
        let name = token.text.trim_matches('"');
        matches!(token.kind, TokenKind::Word | TokenKind::QuotedIdentifier)
            && (names_catalog_relation(name)
                || CATALOG_KEYWORDS.iter().any(|keyword| token.is(keyword))
                || (tokens.get(index + 1).is_some_and(|next| next.is("("))
                    && (is_catalog_function(name) || is_session_function(name))))
    };
    tokens
        .first()
        .is_some_and(|first| QUERY_KEYWORDS.iter().any(|word| first.is(word)))
        && tokens.iter().enumerate().any(is_catalog_name)
}

/// `None` if `sql` is not a catalog query.
fn translate_sql(sql: &str, session: &SessionState) -> Result<Option<RewrittenQuery>> {
    let tokens = tokenize_sql(sql);
    let reads_catalog = |pair: &[Token]| {
        let [first, second] = [0, 1].map(|index| pair[index].text.trim_matches('"'));
        (is_catalog_schema(first) && second == ".")
            || ((pair[0].is("from") || pair[0].is("join")) && names_catalog_relation(second))
    };
    match parse::check_identifiers(&tokens).and_then(|()| parse::parse_query(sql)) {
        Ok(query) => rewrite_query(query, session),
        Err(error) if tokens.windows(2).any(reads_catalog) => Err(error),
        // DuckDB has syntax that the parser lacks.
        Err(_) => Ok(None),
    }
}

pub struct CatalogQuery {
    pub sql: String,
    pub input_tables: Vec<RecordBatch>,
    /// If it is present, the result is known to have no rows, and `sql` must not run.
    pub empty_schema: Option<SchemaRef>,
    rewritten: RewrittenQuery,
    /// With the key of the query, if its sources are empty.
    empty_results: Option<(Arc<EmptyResults>, String)>,
}

impl CatalogQuery {
    /// `None` if `sql` is not a catalog query.
    pub async fn prepare(
        store: &CatalogStore,
        backend: &dyn Backend,
        context: &RequestContext,
        session: &SessionState,
        sql: &str,
    ) -> Result<Option<Self>> {
        let (sql, state) = (sql.to_owned(), session.clone());
        let translate = move || run_on_large_stack(|| translate_sql(&sql, &state));
        let result = tokio::task::spawn_blocking(translate).await;
        let Some(rewritten) =
            result.map_err(|error| RequestError::Unavailable(error.to_string()))??
        else {
            return Ok(None);
        };
        let (names, mut relations) = (inputs::list_relations(&rewritten.sql), Vec::new());
        let (mut empty_results, mut empty_schema) = (None, None);
        if !names.is_empty() {
            let loader = RelationLoader::start(store, backend, context, session).await?;
            if rewritten.has_empty_sources {
                empty_results =
                    create_key(&rewritten.sql).map(|key| (loader.get_empty_results(), key));
            }
            empty_schema =
                (empty_results.as_ref()).and_then(|(results, key)| results.get_schema(key));
            if empty_schema.is_none() {
                relations = loader.load_relations(names).await?;
            }
        }
        if let Some(filter) = &rewritten.table_filter {
            filter.remove_other_rows(&mut relations)?;
        }
        let (sql, input_tables) =
            inputs::attach_relations(&rewritten.sql, relations, rewritten.uses_whole_rows)?;
        Ok(Some(Self {
            sql,
            input_tables,
            rewritten,
            empty_results,
            empty_schema,
        }))
    }

    /// Gives the columns of the engine's result their PostgreSQL types.
    pub fn convert_schema(&self, schema: &Schema) -> SchemaRef {
        let RewrittenQuery {
            columns, actions, ..
        } = &self.rewritten;
        let fields = schema.fields().iter().enumerate().map(|(index, field)| {
            let column = (columns.get(index).into_iter().chain(columns))
                .find(|(name, _)| name == field.name());
            match actions.iter().find(|(other, _)| *other == index) {
                Some((_, action)) => Field::new(field.name(), action.get_result_type(), true),
                None => convert_field(field, column.and_then(|(_, catalog_type)| *catalog_type)),
            }
        });
        Arc::new(Schema::new(Vec::from_iter(fields)).with_metadata(schema.metadata().clone()))
    }

    /// Applies [`Self::convert_schema`], and runs the query's actions.
    pub async fn convert_rows(
        &self,
        mut rows: Rows,
        runner: &mut impl ActionRunner,
    ) -> Result<Rows> {
        let schema = self.convert_schema(&rows.schema);
        if let Some((results, key)) = &self.empty_results {
            let batches: Vec<_> = rows.batches.try_collect().await?;
            if batches.iter().all(|batch| batch.num_rows() == 0) {
                results.insert_schema(key.clone(), schema.clone());
            }
            rows.batches = stream::iter(batches).map(Ok).boxed();
        }
        if !self.rewritten.actions.is_empty() {
            let batch = actions::run_actions(runner, &self.rewritten.actions, &mut rows).await?;
            rows.batches = stream::iter([Ok(batch)]).boxed();
        }
        rows.schema = schema.clone();
        let convert_batch = move |batch: crate::Result<RecordBatch>| {
            let batch = batch?;
            let columns = (batch.columns().iter().zip(schema.fields()))
                .map(|(column, field)| convert_column(column, field));
            Ok(RecordBatch::try_new(
                schema.clone(),
                columns.collect::<Result<_, _>>()?,
            )?)
        };
        rows.batches = rows.batches.map(convert_batch).boxed();
        Ok(rows)
    }
}
