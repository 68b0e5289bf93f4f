//! Page store, log replica, reconciliation and compaction.
