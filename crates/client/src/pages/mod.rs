//! Reads and writes of immutable pages.

mod delta;
mod node_queue;
mod reader;
mod upload;
mod writer;

pub use delta::{decode_delta, encode_delta};
pub use upload::Upload;
pub use writer::PageWriter;
