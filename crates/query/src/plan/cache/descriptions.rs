//! Keeps the descriptions of statements by their catalog. Drivers prepare a statement before each run,
//! and the PostgreSQL port infers the types of parameters from descriptions.

use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::reader::{Determinism, ReaderStatementKind as Kind};
use pagelayer_frontend::{Description, RequestError, Result};

use super::PlanCache;
use super::shape::{HoleSet, Shape};
use super::validity::Validity;
use crate::execute::{Classification, Query};
use crate::snapshot::Snapshot;

/// A failure that the text and the catalog determine. The port provokes those, to try types.
const BINDER_ERROR_PREFIX: &str = "Binder Error:";

pub struct DescriptionEntry {
    pub result: Result<Description>,
    validity: Validity,
}

impl DescriptionEntry {
    pub fn get_size_bytes(&self) -> usize {
        match &self.result {
            Ok(description) => {
                description.parameter_schema.fields().size()
                    + description.result_schema.fields().size()
            }
            Err(error) => error.to_string().len(),
        }
    }
}

/// Unlike a plan, a description is kept for a catalog without a digest too, by its snapshot.
async fn get_description_shape<'a>(snapshot: &Snapshot, query: &'a Query) -> Option<Shape<'a>> {
    let fallback = |_| Fingerprint::compute(&snapshot.id.0.to_le_bytes());
    let catalog_digest = snapshot.get_catalog_digest().await.unwrap_or_else(fallback);
    Shape::from_query(query, catalog_digest).filter(|_| query.input_tables.is_empty())
}

impl PlanCache {
    pub async fn find_description(
        &self,
        snapshot: &Snapshot,
        query: &Query,
    ) -> Option<Result<Description>> {
        let shape = get_description_shape(snapshot, query).await?;
        let hole_sets = self.hole_sets.get(&shape.digest).unwrap_or_default();
        for holes in hole_sets.iter().copied().chain([HoleSet::default()]) {
            if let Some(entry) = self.descriptions.get(&shape.compute_key(holes))
                && (entry.validity.holds(snapshot, self.environment.wall_time())).await
            {
                return Some(entry.result.clone());
            }
        }
        None
    }

    /// `outcome` is what the engine of `snapshot` has said of `query`.
    pub async fn record_description(
        &self,
        snapshot: &Snapshot,
        query: &Query,
        outcome: &Result<(Classification, Description)>,
    ) {
        let Some(shape) = get_description_shape(snapshot, query).await else {
            return;
        };
        let mut key = shape.compute_key(HoleSet::default());
        let (result, may_read_clock) = match outcome {
            Ok((
                Classification::Statement(
                    Kind::Query(Determinism::Volatile) | Kind::ExpandedQuery | Kind::Temporary,
                ),
                _,
            )) => return,
            Ok((classification, description)) => {
                // A proven hole changes no name and no type.
                let plan_key = (self.find_entry(snapshot, &shape).await)
                    .and_then(|(key, entry)| entry.outcome.is_ok().then_some(key));
                key = plan_key.unwrap_or(key);
                let is_deterministic = !matches!(
                    classification,
                    Classification::Statement(Kind::Query(Determinism::ReadsClock))
                );
                (
                    Ok(description.clone()),
                    !is_deterministic && plan_key.is_none(),
                )
            }
            Err(error @ RequestError::Invalid(message))
                if message.starts_with(BINDER_ERROR_PREFIX) =>
            {
                (Err(error.clone()), true)
            }
            Err(_) => return,
        };
        let mut validity = Validity::default();
        if may_read_clock {
            validity.limit_to_quarter_hour(self.environment.wall_time());
        }
        self.descriptions
            .insert(key, DescriptionEntry { result, validity }.into());
    }

    /// Makes the description of the request in `shape`, if it has one, that of its plan with `key`.
    pub(super) fn copy_description(&self, shape: &Shape, key: Fingerprint) {
        if let Some(entry) = self
            .descriptions
            .get(&shape.compute_key(HoleSet::default()))
            && entry.result.is_ok()
        {
            let (result, validity) = (entry.result.clone(), Validity::default());
            self.descriptions
                .insert(key, DescriptionEntry { result, validity }.into());
        }
    }
}
