//! The paths, ranges and entity tags of snapshot file requests.

use std::ops::Range;

use pagelayer_core::{FileId, SnapshotId, SnapshotRecord, SnapshotSelector};

#[derive(Debug, PartialEq, Eq)]
pub enum Resource {
    /// The snapshot's id, as text.
    SnapshotId,
    File(FileId),
}

#[derive(Debug, PartialEq, Eq)]
pub struct FilePath {
    pub database_name: String,
    pub selector: SnapshotSelector,
    pub resource: Resource,
}

impl FilePath {
    /// Parses a path of the mount's layout, such as `freight/snapshots/7/freight.duckdb`.
    pub fn parse(path: &str) -> Option<Self> {
        let (database_name, rest) = path.split_once('/')?;
        let (directory, file_name) = rest.rsplit_once('/')?;
        let selector = match directory.split_once('/') {
            None if directory == "latest" => SnapshotSelector::Latest,
            Some(("snapshots", id)) => SnapshotSelector::Id(id.parse().ok()?),
            Some(("tags", name)) => SnapshotSelector::Tag(name.to_owned()),
            Some(("at", time)) => SnapshotSelector::At(time.parse().ok()?),
            _ => return None,
        };
        let resource = match file_name {
            "snapshot_id" => Resource::SnapshotId,
            _ => Resource::File(FileId::from_file_name(database_name, file_name)?),
        };
        Some(Self {
            database_name: database_name.to_owned(),
            selector,
            resource,
        })
    }
}

/// The digest distinguishes equal ids in a cluster that was rebuilt behind the same address.
pub fn format_entity_tag(record: &SnapshotRecord) -> String {
    format!("\"{}-{}\"", record.id, record.digest)
}

pub fn parse_entity_tag(tag: &str) -> Option<SnapshotId> {
    tag.strip_prefix('"')?.split_once('-')?.0.parse().ok()
}

/// Returns the bytes that a `Range` header selects, or `None` unless that is one non-empty range.
pub fn parse_range(header: &str, file_bytes: u64) -> Option<Range<u64>> {
    let range = match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => file_bytes.saturating_sub(suffix_length.parse().ok()?)..file_bytes,
        (first, "") => first.parse().ok()?..file_bytes,
        (first, last) => {
            let end = last.parse::<u64>().ok()?.saturating_add(1);
            first.parse().ok()?..end.min(file_bytes)
        }
    };
    (!range.is_empty()).then_some(range)
}
