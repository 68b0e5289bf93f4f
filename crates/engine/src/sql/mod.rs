//! Finds the parts of a statement in the tokens of DuckDB's own tokenizer.
//!
//! DuckDB's parser has accepted the statement, so its top-level keywords delimit its clauses. DuckDB
//! parses and binds each rewritten statement again.

pub mod clauses;
mod cursor;
mod source_query;
mod statement;
mod values;

pub use cursor::{TokenCursor, get_plain_string, is_number, is_string, unquote};
pub use statement::Target;
