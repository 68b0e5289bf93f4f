//! Reads and writes of immutable pages.

mod feed;
mod node_queue;
mod reader;
mod upload;
mod writer;

pub use feed::UploadFeed;
pub use upload::Upload;
pub use writer::PageWriter;
