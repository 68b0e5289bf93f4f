//! Reads and writes of immutable pages.

mod node_queue;
mod reader;
mod upload;
mod writer;

pub use upload::Upload;
pub use writer::PageWriter;
