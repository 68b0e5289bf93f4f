//! Expands file patterns as a shell does. The walker of the crate `glob` skips or panics at names
//! that are not UTF-8, and lists a directory under `**` again for each symbolic link to it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// Returns the files that match `pattern`, in the order of their paths. `*` skips hidden names.
/// With `needs_stable_paths`, `**` fails where a new link could change the path of a file.
pub fn expand_pattern(pattern: &Path, needs_stable_paths: bool) -> anyhow::Result<Vec<PathBuf>> {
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
        let directories = std::mem::take(&mut paths);
        if text == "**" {
            paths = list_directories(directories, needs_stable_paths)?;
            continue;
        }
        for directory in directories {
            for entry in list_entries(&directory)? {
                if name_pattern.matches_with(&entry.file_name().to_string_lossy(), match_options) {
                    paths.push(directory.join(entry.file_name()));
                }
            }
        }
    }
    paths.retain(|path| path.symlink_metadata().is_ok() && !path.is_dir());
    paths.sort();
    paths.dedup();
    Ok(paths)
}

/// Returns `pending` and the directories below them that are not hidden. It follows a symbolic
/// link last, and only to a directory that it has not listed and that does not contain the link.
fn list_directories(
    mut pending: Vec<PathBuf>,
    needs_stable_paths: bool,
) -> anyhow::Result<Vec<PathBuf>> {
    let (mut directories, mut links) = (Vec::new(), BTreeSet::new());
    let (mut visited, mut is_below_link) = (BTreeSet::new(), false);
    let mut linked_paths = BTreeMap::<PathBuf, PathBuf>::new();
    let resolve_path = |path: &Path| Path::new(".").join(path).canonicalize();
    while let Some(directory) = pending.pop().or_else(|| {
        is_below_link = true;
        links.pop_first()
    }) {
        let entries = list_entries(&directory)?;
        if entries.is_empty() {
            continue;
        }
        let real_path = resolve_path(&directory)?;
        if !visited.insert(real_path.clone()) && is_below_link {
            if let Some(other) = linked_paths.get(&real_path).filter(|_| needs_stable_paths) {
                ensure!(
                    directory.starts_with(other),
                    "{} and {} are the same directory, and --idempotency-key covers a file under one path: use patterns that match only the one that earlier commands have loaded",
                    other.display(),
                    directory.display()
                );
            }
            continue;
        }
        if is_below_link {
            linked_paths.insert(real_path.clone(), directory.clone());
        }
        for entry in entries {
            let path = directory.join(entry.file_name());
            if entry.file_name().as_encoded_bytes().starts_with(b".") {
                continue;
            }
            let file_type = entry.file_type()?;
            if file_type.is_dir() {
                pending.push(path);
            } else if file_type.is_symlink()
                && path.is_dir()
                && !real_path.starts_with(resolve_path(&path)?)
            {
                links.insert(path);
            }
        }
        directories.push(directory);
    }
    Ok(directories)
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
