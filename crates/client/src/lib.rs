//! Metadata client, page and log I/O, snapshot reads, cache and leases.
