//! Exhaustive checks of small models of the protocols. Each model also has variants without one
//! rule, for which the checker must find a counterexample.

mod collection;
mod log_recovery;

use std::hash::Hash;

use stateright::{Checker, Model};

/// Returns the names of the `always` properties that fail. Without any, every `sometimes` property
/// must have an example, so that the model is not vacuous.
fn find_failed_properties<M>(model: M) -> Vec<&'static str>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync + std::fmt::Debug,
    M::Action: Clone + PartialEq + std::fmt::Debug,
{
    let properties = model.properties();
    let checker = model
        .checker()
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    let failed_names: Vec<_> = (properties.iter())
        .filter(|property| property.expectation == stateright::Expectation::Always)
        .filter(|property| checker.discovery(property.name).is_some())
        .map(|property| property.name)
        .collect();
    if failed_names.is_empty() {
        checker.assert_properties();
    }
    failed_names
}
