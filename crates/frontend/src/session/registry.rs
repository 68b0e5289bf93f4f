//! Sessions by token and key. No lookup crosses tokens.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Beyond this, the token with the most entries loses its least recently used ones.
const MAX_ENTRY_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SessionKey {
    Id(SessionId),
    /// The session that began this transaction.
    Transaction(u64),
    /// Holds the pending results of the token's clients that send no session id.
    Anonymous,
}

type Entries<S> = BTreeMap<(String, SessionKey), (Arc<S>, Instant)>;

pub struct SessionRegistry<S>(Mutex<Entries<S>>);

impl<S> Default for SessionRegistry<S> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

/// Removes an eighth of the entries of the token that has the most.
fn remove_oldest_entries<S>(entries: &mut Entries<S>) {
    let mut times_by_token = BTreeMap::<&str, Vec<Instant>>::new();
    for ((token_name, _), (_, last_used_at)) in entries.iter() {
        (times_by_token.entry(token_name).or_default()).push(*last_used_at);
    }
    let largest = (times_by_token.into_iter()).max_by_key(|(_, times)| times.len());
    let Some((token_name, mut times)) = largest else {
        return;
    };
    let (token_name, index) = (token_name.to_owned(), times.len() / 8);
    let cutoff = *times.select_nth_unstable(index).1;
    entries.retain(|(name, _), (_, last_used_at)| *name != token_name || *last_used_at > cutoff);
}

impl<S> SessionRegistry<S> {
    pub fn get(&self, token_name: &str, key: SessionKey) -> Option<Arc<S>> {
        let mut entries = self.0.lock();
        let (session, last_used_at) = entries.get_mut(&(token_name.to_owned(), key))?;
        *last_used_at = Instant::now();
        Some(session.clone())
    }

    pub fn get_or_insert(
        &self,
        token_name: &str,
        key: SessionKey,
        create_session: impl FnOnce() -> Arc<S>,
    ) -> Arc<S> {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            remove_oldest_entries(&mut entries);
        }
        let (session, last_used_at) = entries
            .entry((token_name.to_owned(), key))
            .or_insert_with(|| (create_session(), Instant::now()));
        *last_used_at = Instant::now();
        session.clone()
    }

    pub fn remove(&self, token_name: &str, key: SessionKey) {
        self.0.lock().remove(&(token_name.to_owned(), key));
    }

    /// Keeps the entries for whose token name and session `should_keep` returns true.
    pub fn retain(&self, mut should_keep: impl FnMut(&str, &S) -> bool) {
        let mut entries = self.0.lock();
        entries.retain(|(token_name, _), (session, _)| should_keep(token_name, session));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_registry_removes_the_least_recently_used_entries() {
        let registry = SessionRegistry::default();
        let create_key = |index: usize| SessionKey::Id(SessionId(index as u64));
        registry.get_or_insert("idle-job", create_key(0), || Arc::new(0));
        for index in 0..=MAX_ENTRY_COUNT {
            registry.get_or_insert("job", create_key(index), || Arc::new(index));
            assert!(registry.get("job", create_key(0)).is_some());
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!(registry.get("job", create_key(1)).is_none());
        assert!(registry.get("job", create_key(MAX_ENTRY_COUNT)).is_some());
        assert!(registry.get("idle-job", create_key(0)).is_some());
        assert!(registry.get("other-job", create_key(0)).is_none());
    }
}
