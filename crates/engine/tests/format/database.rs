//! A database file, and copies of it after each checkpoint.

use std::cell::Cell;
use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_core::Checksum;
use pagelayer_duckdb::{Connection, Instance};
use pagelayer_duckdb_format::*;
use tempfile::TempDir;

pub const STORAGE_VERSIONS: [&str; 6] =
    ["v2.0.0", "v1.5.0", "v1.4.0", "v1.3.0", "v1.2.0", "v1.0.0"];
const HEADER_BYTES: usize = 12_288;

pub struct Database {
    connection: Connection,
    directory: TempDir,
    options: String,
}

impl Database {
    /// Row groups have 2,048 rows.
    pub fn create(storage_version: &str, block_bytes: usize) -> Self {
        let settings = [
            ("threads", "1"),
            ("async_threads", "1"),
            ("autoinstall_known_extensions", "false"),
        ];
        let instance =
            Instance::create(&settings.map(|(name, value)| (name, value.into()))).unwrap();
        let database = Self {
            connection: instance.connect().unwrap(),
            directory: TempDir::new().unwrap(),
            options: format!(
                "STORAGE_VERSION '{storage_version}', BLOCK_SIZE {block_bytes}, ROW_GROUP_SIZE 2048"
            ),
        };
        database.run("ATTACH ':memory:' AS scratch");
        database.attach_writer();
        database
    }

    fn attach_writer(&self) {
        let path = self.directory.path().join("writer.duckdb");
        self.run(&format!(
            "ATTACH '{}' ({}); USE writer",
            path.display(),
            self.options
        ));
    }

    pub fn reopen(&self) {
        self.run("USE scratch; DETACH writer");
        self.attach_writer();
    }

    pub fn run(&self, sql: &str) {
        (self.connection.run(sql)).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }

    pub fn query<const N: usize>(&self, sql: &str) -> Vec<[String; N]> {
        (self.connection.query_strings(sql, &[])).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// Runs `sql` and a checkpoint. Attaches a copy of the file as the database `snapshot`.
    pub fn seal(&self, sql: &str) -> Snapshot {
        self.run(&format!(
            "{sql}; CHECKPOINT writer; DETACH DATABASE IF EXISTS snapshot"
        ));
        let bytes = fs::read(self.directory.path().join("writer.duckdb")).unwrap();
        let path = self.directory.path().join("snapshot.duckdb");
        fs::write(&path, &bytes).unwrap();
        self.run(&format!("ATTACH '{}' (READ_ONLY)", path.display()));
        Snapshot::new(bytes.into())
    }

    /// Attaches `bytes` as the database `slice`.
    pub fn attach_slice(&self, bytes: &[u8]) {
        self.run("DETACH DATABASE IF EXISTS slice");
        let path = self.directory.path().join("slice.duckdb");
        fs::write(&path, bytes).unwrap();
        self.run(&format!("ATTACH '{}' (READ_ONLY)", path.display()));
    }
}

pub struct Snapshot {
    pub header: Header,
    pub header_pages: Bytes,
    pub blocks: Vec<Bytes>,
    checksums: Vec<Checksum>,
    /// Counts the reads of blocks and of their checksums.
    pub read_count: Cell<usize>,
}

impl Snapshot {
    fn new(file: Bytes) -> Self {
        let header = Header::parse(&file[..HEADER_BYTES]).unwrap();
        let blocks = file[HEADER_BYTES..].chunks(header.block_bytes as usize);
        Self {
            header,
            header_pages: file.slice(..HEADER_BYTES),
            checksums: blocks.clone().map(Checksum::compute).collect(),
            blocks: blocks.map(|block| file.slice_ref(block)).collect(),
            read_count: Cell::default(),
        }
    }

    pub fn read_catalog(&self) -> Catalog {
        Catalog::read(self, &self.header).unwrap()
    }

    pub fn find_table(&self, name: &str) -> Arc<Table> {
        self.read_catalog()
            .find_table("main", name)
            .unwrap()
            .clone()
    }

    pub fn list_changed_blocks(&self, old: &Self) -> ChangedBlocks {
        let block_ids = 0..self.blocks.len().max(old.blocks.len());
        let changed_ids = block_ids.filter(|id| self.checksums.get(*id) != old.checksums.get(*id));
        changed_ids.map(|id| id as u64).collect()
    }

    pub fn read_layout(&self, table_name: &str, column_names: &[&str]) -> Result<TableLayout> {
        let table = self.find_table(table_name);
        let list = RowGroupList::read(self, &table, None)?;
        let columns = column_names
            .iter()
            .map(|name| ColumnLayout::read(self, &list, name, None));
        Ok(TableLayout::new(
            table,
            &list,
            columns.collect::<Result<_>>()?,
        ))
    }

    /// The digest of one column of the table `t`.
    pub fn get_digest(&self, column_name: &str) -> Fingerprint {
        self.read_layout("t", &[column_name]).unwrap().get_digest()
    }
}

impl BlockSource for Snapshot {
    fn read_block(&self, block_id: u64) -> Result<Bytes> {
        self.read_count.update(|count| count + 1);
        (self.blocks.get(block_id as usize).cloned()).ok_or(FormatError::MissingBlock(block_id))
    }
}

impl ChecksumSource for Snapshot {
    fn get_block_checksum(&self, block_id: u64) -> Result<[u8; 16]> {
        self.read_count.update(|count| count + 1);
        Ok(self.checksums[block_id as usize].0)
    }
}
