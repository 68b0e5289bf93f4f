//! Read-only file system, prefetch and peer distribution.

mod aliases;
mod database;
mod filesystem;
mod inode;
mod memory;
mod namespace;
mod nodes;
mod open_file;
mod options;
mod overlay;
mod pages;
mod peers;
mod pool;
mod process;
mod read_ahead;
mod readers;
mod resume;
mod resume_table;
mod server;
mod services;
mod session;
mod slices;
mod spill;
mod supervisor;

pub use database::preload::{PRELOADER_SUBCOMMAND, run_preloader};
pub use options::Options;
pub use readers::list_readers;
pub use server::{run, unmount};
pub use supervisor::{SUPERVISOR_SUBCOMMAND, SupervisorOptions, run_supervisor};
