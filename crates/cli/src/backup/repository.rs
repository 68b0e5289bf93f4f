//! The directory or S3 prefix that holds the backups of one database.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload};
use pagelayer_core::disk::create_private_directory;
use pagelayer_core::encoding::StoredFormat;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::format::*;
use crate::transfer::checked_record::{decode_checked, encode_checked};

/// Lets every concurrent pack upload finish on a link of 1 MB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    prefix: ObjectPath,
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
        let store = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(timeout_key, format!("{}s", REQUEST_TIMEOUT.as_secs()))
            .build()?;
        let prefix = ObjectPath::parse(prefix)?;
        Ok(Self {
            store: Arc::new(store),
            location: format!("s3://{bucket}/{prefix}"),
            prefix,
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
        })
    }

    fn get_path(&self, directory: &str, name: &str) -> ObjectPath {
        self.prefix.clone().join(directory).join(name)
    }

    /// Returns the size of each object in `directory`, by name.
    pub async fn list_objects(&self, directory: &str) -> anyhow::Result<BTreeMap<String, u64>> {
        let objects = self.store.list(Some(&self.prefix.clone().join(directory)));
        let sizes = objects.map_ok(|object| {
            let name = object.location.filename().unwrap_or_default();
            (name.to_owned(), object.size)
        });
        sizes.try_collect().await.map_err(convert_error)
    }

    /// Returns the names of the complete backups, oldest first.
    pub async fn list_backups(&self) -> anyhow::Result<Vec<String>> {
        let names = self.list_objects(MANIFEST_DIRECTORY).await?.into_keys();
        // File managers and copy tools leave files of their own.
        let is_backup_name = |name: &String| {
            let suffix = name.split_once("Z-").map(|(_, suffix)| suffix);
            name.starts_with(|first: char| first.is_ascii_digit())
                && suffix.is_some_and(|snapshot_id| snapshot_id.parse::<u64>().is_ok())
        };
        Ok(names.filter(is_backup_name).collect())
    }

    pub async fn read_manifest(&self, name: &str) -> anyhow::Result<BackupManifest> {
        let path = self.get_path(MANIFEST_DIRECTORY, name);
        self.read_record(MANIFEST_FORMAT, path).await
    }

    pub async fn write_manifest(&self, name: &str, value: &BackupManifest) -> anyhow::Result<()> {
        let path = self.get_path(MANIFEST_DIRECTORY, name);
        self.write_record(MANIFEST_FORMAT, path, value).await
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
        let result = self.store.get_ranges(&path, ranges).await;
        result
            .map_err(convert_error)
            .with_context(|| format!("cannot read {path}"))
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
        decode_checked(format, &bytes).with_context(|| format!("cannot read {path}"))
    }

    async fn write_record(
        &self,
        format: StoredFormat,
        path: ObjectPath,
        value: &impl Serialize,
    ) -> anyhow::Result<()> {
        let payload = encode_checked(format, value).into();
        self.store
            .put(&path, payload)
            .await
            .map_err(convert_error)?;
        Ok(())
    }
}

/// The library's messages include most of their causes, so printing the whole chain repeats them.
fn convert_error(error: object_store::Error) -> anyhow::Error {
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
