//! The directory or S3 prefix that holds the backups of one database.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig};
use pagelayer_core::disk::create_private_directory;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::format::*;

/// The default of `AWS_TIMEOUT`. It lets every concurrent pack upload finish on a link of 1 MB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// The attempts that a request gets at least, if each times out.
const MIN_ATTEMPT_COUNT: u32 = 3;

pub struct ObjectInfo {
    pub size_bytes: u64,
    /// By the store's clock.
    pub modified_at: SystemTime,
}

/// By name.
pub type ObjectListing = BTreeMap<String, ObjectInfo>;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct ObjectMissing(String);

pub fn is_missing(error: &anyhow::Error) -> bool {
    error.is::<ObjectMissing>()
}

/// Whether the object is missing or corrupt. An object of a newer format is neither.
pub fn is_damaged(error: &anyhow::Error) -> bool {
    is_missing(error) || matches!(error.downcast_ref(), Some(DecodeError::Malformed(_)))
}

/// For an object that a prune may have deleted since it was listed.
pub fn ignore_missing<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if is_missing(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Like [`ignore_missing`], and warns of a corrupt object with the `consequence` of ignoring it.
pub fn ignore_damage<T>(result: anyhow::Result<T>, consequence: &str) -> anyhow::Result<Option<T>> {
    match ignore_missing(result) {
        Err(error) if is_damaged(&error) => {
            eprintln!("warning: {error:#}; {consequence}");
            Ok(None)
        }
        result => result,
    }
}

#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    prefix: ObjectPath,
    local_directory: Option<PathBuf>,
    /// The same however the user spelled a directory.
    pub location: String,
}

impl Repository {
    /// `url` is `s3://BUCKET[/PREFIX]`, `file://DIRECTORY` or a directory.
    pub fn open(url: &str, may_create: bool) -> anyhow::Result<Self> {
        match url.split_once("://") {
            Some(("s3", path)) => Self::open_bucket(path),
            Some(("file", directory)) => Self::open_directory(directory, may_create),
            Some((scheme, _)) => {
                bail!("unknown scheme {scheme:?}: expected s3://BUCKET/PREFIX or a directory")
            }
            None => Self::open_directory(url, may_create),
        }
    }

    fn open_bucket(path: &str) -> anyhow::Result<Self> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
        let timeout_key = object_store::aws::AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let timeout = match std::env::var("AWS_TIMEOUT") {
            Ok(text) => pagelayer_core::parse_duration(&text)
                .map_err(anyhow::Error::msg)
                .with_context(|| {
                    format!("AWS_TIMEOUT is {text:?}: expected a duration, such as 60s")
                })?,
            Err(_) => REQUEST_TIMEOUT,
        };
        // The library starts no attempt later than `retry_timeout` after the first.
        let mut retry_config = RetryConfig::default();
        retry_config.retry_timeout = (retry_config.retry_timeout)
            .saturating_add(timeout.saturating_mul(MIN_ATTEMPT_COUNT - 1));
        let store = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(timeout_key, humantime::format_duration(timeout).to_string())
            .with_retry(retry_config)
            .build()?;
        let prefix = ObjectPath::parse(prefix)?;
        Ok(Self {
            store: Arc::new(store),
            location: format!("s3://{bucket}/{prefix}"),
            prefix,
            local_directory: None,
        })
    }

    fn open_directory(directory: &str, may_create: bool) -> anyhow::Result<Self> {
        if may_create {
            create_private_directory(directory.as_ref())?;
        }
        let directory = std::fs::canonicalize(directory)?;
        Ok(Self {
            store: Arc::new(LocalFileSystem::new_with_prefix(&directory)?.with_fsync(true)),
            prefix: ObjectPath::default(),
            location: directory.display().to_string(),
            local_directory: Some(directory),
        })
    }

    fn get_path(&self, directory: &str, name: &str) -> ObjectPath {
        self.prefix.clone().join(directory).join(name)
    }

    pub async fn list_objects(&self, directory: &str) -> anyhow::Result<ObjectListing> {
        let mut objects = self.store.list(Some(&self.prefix.clone().join(directory)));
        let mut listing = ObjectListing::new();
        while let Some(object) = objects.try_next().await.map_err(convert_error)? {
            let name = object.location.filename().unwrap_or_default();
            if is_object_name(directory, name) && object.location == self.get_path(directory, name)
            {
                let info = ObjectInfo {
                    size_bytes: object.size,
                    modified_at: object.last_modified.into(),
                };
                listing.insert(name.to_owned(), info);
            }
        }
        Ok(listing)
    }

    /// Returns the names of the manifests, oldest first.
    pub async fn list_backups(&self) -> anyhow::Result<Vec<String>> {
        Ok((self.list_objects(MANIFEST_DIRECTORY).await?.into_keys()).collect())
    }

    /// Returns once the deletions are durable. A missing object is no error.
    pub async fn delete_objects(
        &self,
        directory: &str,
        names: impl IntoIterator<Item = &String>,
    ) -> anyhow::Result<()> {
        let paths: Vec<_> = (names.into_iter())
            .map(|name| Ok(self.get_path(directory, name)))
            .collect();
        let is_empty = paths.is_empty();
        let mut results = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(result) = results.next().await {
            ignore_missing(result.map_err(convert_error))?;
        }
        // The library syncs writes, but not deletions.
        if let Some(root) = self.local_directory.as_ref().filter(|_| !is_empty) {
            File::open(root.join(directory))?.sync_all()?;
        }
        Ok(())
    }

    /// Deletes the files `<name>#<number>` that killed writes have left in a directory, and that
    /// the library neither lists nor deletes.
    pub fn delete_staging_files(&self, modified_before: SystemTime) -> anyhow::Result<()> {
        let Some(root) = &self.local_directory else {
            return Ok(());
        };
        for entry in std::fs::read_dir(root.join(PACK_DIRECTORY))
            .into_iter()
            .flatten()
        {
            let entry = entry?;
            let file_name = entry.file_name();
            let parts = file_name.to_str().and_then(|name| name.split_once('#'));
            let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
            if parts.is_some_and(|(name, _)| is_object_name(PACK_DIRECTORY, name))
                && modified_at.is_ok_and(|time| time < modified_before)
            {
                std::fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    pub async fn read_manifest(&self, name: &str) -> anyhow::Result<BackupManifest> {
        self.read_manifest_in(MANIFEST_DIRECTORY, name).await
    }

    pub async fn read_manifest_in(
        &self,
        directory: &str,
        name: &str,
    ) -> anyhow::Result<BackupManifest> {
        self.read_record(MANIFEST_FORMAT, self.get_path(directory, name))
            .await
    }

    pub async fn write_pending_manifest(
        &self,
        name: &str,
        manifest: &BackupManifest,
    ) -> anyhow::Result<()> {
        let path = self.get_path(PENDING_DIRECTORY, name);
        self.write_record(MANIFEST_FORMAT, path, manifest).await
    }

    /// Creates the manifest `name` from its pending manifest. Returns false if a prune may have
    /// deleted the pending manifest before the manifest existed.
    pub async fn commit_pending_manifest(&self, name: &str) -> anyhow::Result<bool> {
        let source = self.get_path(PENDING_DIRECTORY, name);
        let target = self.get_path(MANIFEST_DIRECTORY, name);
        let commit = async {
            if self.local_directory.is_some() {
                return self.store.rename(&source, &target).await;
            }
            // S3 has no rename, and a copy may complete after its source was deleted. Stores
            // also differ in their error for a missing source.
            let copy_result = self.store.copy(&source, &target).await;
            self.store.head(&source).await.and(copy_result)
        };
        Ok(ignore_missing(commit.await.map_err(convert_error))?.is_some())
    }

    pub async fn mark_abandoned(&self, name: &str) -> anyhow::Result<()> {
        let path = self.get_path(ABANDONED_DIRECTORY, name);
        let result = self.store.put(&path, PutPayload::new()).await;
        result.map(drop).map_err(convert_error)
    }

    pub async fn read_deletion_list(&self, name: &str) -> anyhow::Result<DeletionList> {
        let path = self.get_path(DELETION_DIRECTORY, name);
        self.read_record(DELETION_LIST_FORMAT, path).await
    }

    pub async fn write_deletion_list(&self, name: &str, list: &DeletionList) -> anyhow::Result<()> {
        let path = self.get_path(DELETION_DIRECTORY, name);
        self.write_record(DELETION_LIST_FORMAT, path, list).await
    }

    pub async fn read_part(&self, name: &str) -> anyhow::Result<RangeTable> {
        let path = self.get_path(PART_DIRECTORY, name);
        self.read_record(TABLE_FORMAT, path).await
    }

    pub async fn write_part(&self, name: &str, table: &RangeTable) -> anyhow::Result<()> {
        let path = self.get_path(PART_DIRECTORY, name);
        self.write_record(TABLE_FORMAT, path, table).await
    }

    pub async fn read_table(&self, name: &str) -> anyhow::Result<RangeTable> {
        let path = self.get_path(TABLE_DIRECTORY, name);
        self.read_record(TABLE_FORMAT, path).await
    }

    pub async fn write_table(&self, name: &str, table: &RangeTable) -> anyhow::Result<()> {
        let path = self.get_path(TABLE_DIRECTORY, name);
        self.write_record(TABLE_FORMAT, path, table).await
    }

    pub async fn read_pack(&self, id: PackId, ranges: &[Range<u64>]) -> anyhow::Result<Vec<Bytes>> {
        let path = self.get_path(PACK_DIRECTORY, &id.get_object_name());
        let start = ranges.iter().map(|range| range.start).min().unwrap_or(0);
        let end = ranges.iter().map(|range| range.end).max().unwrap_or(0);
        // The library's `get_ranges` panics if S3 returns fewer bytes than it has asked for.
        let bytes = (self.store.get_range(&path, start..end).await)
            .map_err(convert_error)
            .with_context(|| format!("cannot read {path}"))?;
        ensure!(
            bytes.len() as u64 == end - start,
            "cannot read {path}: it is truncated, expected at least {end} bytes"
        );
        let slice_range = |range: &Range<u64>| {
            bytes.slice((range.start - start) as usize..(range.end - start) as usize)
        };
        Ok(ranges.iter().map(slice_range).collect())
    }

    pub async fn write_pack(&self, id: PackId, pages: PutPayload) -> anyhow::Result<()> {
        let path = self.get_path(PACK_DIRECTORY, &id.get_object_name());
        self.store.put(&path, pages).await.map_err(convert_error)?;
        Ok(())
    }

    async fn read_record<T: DeserializeOwned>(
        &self,
        format: StoredFormat,
        path: ObjectPath,
    ) -> anyhow::Result<T> {
        let read = async { self.store.get(&path).await?.bytes().await };
        let bytes = read.await.map_err(convert_error)?;
        (format.decode_checked(&bytes)).with_context(|| format!("cannot read {path}"))
    }

    async fn write_record(
        &self,
        format: StoredFormat,
        path: ObjectPath,
        value: &impl Serialize,
    ) -> anyhow::Result<()> {
        let payload = format.encode_checked(value).into();
        self.store
            .put(&path, payload)
            .await
            .map_err(convert_error)?;
        Ok(())
    }
}

/// The library's messages include most of their causes, so printing the whole chain repeats them.
fn convert_error(error: object_store::Error) -> anyhow::Error {
    if matches!(error, object_store::Error::NotFound { .. }) {
        return ObjectMissing(error.to_string()).into();
    }
    let error = anyhow::Error::new(error);
    let (message, cause) = (error.to_string(), error.root_cause().to_string());
    if cause == "URL scheme is not allowed" {
        anyhow!("the endpoint has no TLS: use https://, or set AWS_ALLOW_HTTP=true")
    } else if message.contains(&cause) {
        anyhow!(message)
    } else {
        anyhow!("{message}: {cause}")
    }
}
