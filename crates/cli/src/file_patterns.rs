//! Expands file patterns as a shell does. The walker of the crate `glob` skips or panics at names
//! that are not UTF-8, and follows symbolic links under `**`, which lists a file twice.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;

/// Returns the files that match `pattern`, in the order of their paths. `*` skips hidden names.
pub fn expand_pattern(pattern: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let match_options = glob::MatchOptions {
        require_literal_leading_dot: true,
        ..glob::MatchOptions::new()
    };
    let mut paths = vec![PathBuf::new()];
    for component in pattern {
        let text = component.to_string_lossy();
        if !text.contains(['*', '?', '[']) {
            paths.iter_mut().for_each(|path| path.push(component));
            continue;
        }
        let name_pattern = glob::Pattern::new(&text).with_context(|| {
            format!(
                "no file is named {}, and it is not a valid pattern",
                pattern.display()
            )
        })?;
        let mut directories = std::mem::take(&mut paths);
        while let Some(directory) = directories.pop() {
            for entry in list_entries(&directory)? {
                let path = directory.join(entry.file_name());
                let name = entry.file_name().to_string_lossy().into_owned();
                if text != "**" {
                    paths.extend(
                        name_pattern
                            .matches_with(&name, match_options)
                            .then_some(path),
                    );
                } else if entry.file_type()?.is_dir() && !name.starts_with('.') {
                    directories.push(path);
                }
            }
            if text == "**" {
                paths.push(directory);
            }
        }
    }
    paths.retain(|path| path.symlink_metadata().is_ok() && !path.is_dir());
    paths.sort();
    paths.dedup();
    Ok(paths)
}

/// A file and a missing directory have no entries.
fn list_entries(directory: &Path) -> anyhow::Result<Vec<std::fs::DirEntry>> {
    match Path::new(".")
        .join(directory)
        .read_dir()
        .and_then(Iterator::collect)
    {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        result => result.with_context(|| format!("cannot list {}", directory.display())),
    }
}
