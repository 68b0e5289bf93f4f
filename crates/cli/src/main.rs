//! The `pagelayer` command.

fn main() {}
