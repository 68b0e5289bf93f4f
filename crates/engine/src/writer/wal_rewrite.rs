//! Applies the rewriters of [`pagelayer_duckdb_format::wal`] to a database's WAL files.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter};
use std::path::{Path, PathBuf};

use pagelayer_duckdb_format::wal::{ColumnCommentEntries, MergeableWal, ZeroUpdateCopies};
use pagelayer_engine_protocol::types::PARTITION_INFIX;

const BUFFER_BYTES: usize = 1 << 20;

/// Shortens the replay of a fork. Call it before DuckDB opens `database_file`.
pub fn merge_updates(database_file: &Path) -> io::Result<()> {
    let [path, checkpoint_path] = get_wal_paths(database_file);
    if !path.exists() || checkpoint_path.exists() {
        return Ok(());
    }
    match MergeableWal::parse(&fs::read(&path)?) {
        Some(wal) => replace_wal(database_file, &path, |writer| wal.write_merged(writer)),
        None => Ok(()),
    }
}

/// I13. Call it before DuckDB opens `database_file` for writing. A second call changes nothing.
pub fn preserve_zero_signs(database_file: &Path) -> io::Result<()> {
    for path in get_wal_paths(database_file) {
        if let Some((mut reader, file_bytes)) = open_wal(&path)?
            && let Some(copies) = ZeroUpdateCopies::find_missing(&mut reader, file_bytes)?
        {
            replace_wal(database_file, &path, |writer| {
                copies.write_wal(&mut reader, writer)
            })?;
        }
    }
    Ok(())
}

/// I13. Call it before DuckDB opens `database_file` for writing. Returns whether it removed a comment.
pub fn remove_partition_comments(database_file: &Path) -> io::Result<bool> {
    let mut has_removed = false;
    for path in get_wal_paths(database_file) {
        if let Some((mut reader, file_bytes)) = open_wal(&path)?
            && let Some(entries) =
                ColumnCommentEntries::find(&mut reader, file_bytes, PARTITION_INFIX)?
        {
            replace_wal(database_file, &path, |writer| {
                entries.write_wal(&mut reader, writer)
            })?;
            has_removed = true;
        }
    }
    Ok(has_removed)
}

/// Also returns its size. `None` if it does not exist.
fn open_wal(path: &Path) -> io::Result<Option<(BufReader<File>, u64)>> {
    let reader = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::with_capacity(BUFFER_BYTES, file?),
    };
    let file_bytes = reader.get_ref().metadata()?.len();
    Ok(Some((reader, file_bytes)))
}

fn get_wal_paths(database_file: &Path) -> [PathBuf; 2] {
    ["wal", "wal.checkpoint"].map(|extension| database_file.with_added_extension(extension))
}

fn replace_wal(
    database_file: &Path,
    path: &Path,
    write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_path = database_file.with_added_extension("wal.recovery");
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, File::create(&temporary_path)?);
    write(&mut writer)?;
    writer.into_inner()?.sync_data()?;
    fs::rename(&temporary_path, path)
}
