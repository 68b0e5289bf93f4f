//! Layer format, lookup and merge, without I/O.
