//! Flight SQL and HTTP, sequencer, writable volume, seal and failover.
