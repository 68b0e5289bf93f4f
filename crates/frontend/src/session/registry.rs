//! Sessions by token and key. No lookup crosses tokens.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Beyond this, the least recently used entries are removed.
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
            let mut times: Vec<_> = entries.values().map(|(_, time)| *time).collect();
            let cutoff = *times.select_nth_unstable(MAX_ENTRY_COUNT / 8).1;
            entries.retain(|_, (_, last_used_at)| *last_used_at > cutoff);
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
        for index in 0..=MAX_ENTRY_COUNT {
            registry.get_or_insert("job", create_key(index), || Arc::new(index));
            assert!(registry.get("job", create_key(0)).is_some());
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!(registry.get("job", create_key(1)).is_none());
        assert!(registry.get("job", create_key(MAX_ENTRY_COUNT)).is_some());
        assert!(registry.get("other-job", create_key(0)).is_none());
    }
}
