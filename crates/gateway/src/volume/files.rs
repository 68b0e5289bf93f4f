//! The directory of the engine's files, without I/O.
//!
//! Invariants:
//! - Only the database file falls through to the snapshot. A WAL file lists all its pages, so a
//!   rename moves no entries.
//! - No page holds bytes past the size of its file, so growing a file exposes zeros.
//! - [`Files::take_changes`] returns exactly the difference from its previous call.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagelayer_core::{FileId, FileSizes, Geometry, PageKey, PageRef};

use super::FileError;
use super::page::{Location, PageVersion};

/// Identifies a file across renames. Never reused within a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inode(pub u64);

/// By page number. `None` is a tombstone.
pub(super) type PageRefs = BTreeMap<u64, Option<PageRef>>;
pub(super) type PageMap = BTreeMap<u64, Arc<PageVersion>>;

/// A page that was written since the previous capture.
struct DirtyPage {
    first_offset: usize,
    /// The version that the previous capture saw. `Unwritten` for a WAL file, whose pages never repeat.
    captured: Location,
}

pub(super) struct File {
    /// Selects the page geometry: `Database` or `Wal`.
    kind: FileId,
    size_bytes: u64,
    pages: PageMap,
    open_count: u32,
    dirty: BTreeMap<u64, DirtyPage>,
    /// The name at the previous capture.
    captured_name: Option<FileId>,
    /// The smallest size since the previous capture.
    retained_bytes: u64,
}

/// How one file differs from the previous capture.
pub(super) struct FileChange {
    pub name: FileId,
    pub source: Option<FileId>,
    pub retained_bytes: u64,
    pub size_bytes: u64,
    /// The page number, the first changed offset in the page, and the version.
    pub pages: Vec<(u64, usize, Arc<PageVersion>)>,
}

/// The files at one instant: the database pages that may differ from the snapshot, and all others.
pub(super) struct FileImage {
    pub sizes: FileSizes,
    pub pages: [PageMap; 4],
}

impl File {
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn kind(&self) -> FileId {
        self.kind
    }

    pub fn locate_page(&self, geometry: Geometry, page_number: u64) -> Location {
        match self.pages.get(&page_number) {
            Some(version) => Location::Version(version.clone()),
            None if self.kind == FileId::Database
                && page_number < geometry.page_count(self.kind, self.size_bytes) =>
            {
                Location::Snapshot
            }
            None => Location::Unwritten,
        }
    }

    /// Removes a page ahead of [`Self::set_page`]. Returns the version that the previous capture saw.
    pub fn mark_dirty(&mut self, geometry: Geometry, page_number: u64, offset: usize) -> Location {
        let captured = match self.kind {
            FileId::Database => self.locate_page(geometry, page_number),
            _ => Location::Unwritten,
        };
        self.pages.remove(&page_number);
        let dirty = self.dirty.entry(page_number).or_insert(DirtyPage {
            first_offset: offset,
            captured,
        });
        dirty.first_offset = dirty.first_offset.min(offset);
        dirty.captured.clone()
    }

    pub fn set_page(&mut self, page_number: u64, version: Arc<PageVersion>) {
        self.pages.insert(page_number, version);
    }

    /// The caller has already cut the page that holds the new end.
    pub fn set_size(&mut self, geometry: Geometry, size_bytes: u64) {
        if size_bytes < self.size_bytes {
            let page_count = geometry.page_count(self.kind, size_bytes);
            self.dirty.split_off(&page_count);
            if self.kind == FileId::Database {
                // The tombstones of earlier truncations stay: the snapshot may still have those pages.
                let removed = page_count..geometry.page_count(self.kind, self.size_bytes);
                let tombstone = PageVersion::from_page_ref(None);
                self.pages
                    .extend(removed.map(|number| (number, tombstone.clone())));
            } else {
                self.pages.split_off(&page_count);
            }
            self.retained_bytes = self.retained_bytes.min(size_bytes);
        }
        self.size_bytes = size_bytes;
    }
}

#[derive(Default)]
pub(super) struct Files {
    files: BTreeMap<Inode, File>,
    names: [Option<Inode>; 4],
    created_count: u64,
    captured_sizes: FileSizes,
}

impl Files {
    pub fn from_image(image: FileImage) -> Self {
        let mut files = Self::default();
        for (name, pages) in FileId::ALL.into_iter().zip(image.pages) {
            if let Some(size_bytes) = image.sizes[name] {
                let inode = files.create(name);
                let file = files.get_mut(inode).expect("it was just created");
                (file.size_bytes, file.pages) = (size_bytes, pages);
            }
        }
        files
    }

    pub fn find(&self, name: FileId) -> Option<Inode> {
        self.names[name as usize]
    }

    pub fn get_mut(&mut self, inode: Inode) -> Result<&mut File, FileError> {
        self.files.get_mut(&inode).ok_or(FileError::NotFound)
    }

    pub fn get_sizes(&self) -> FileSizes {
        FileSizes(self.names.map(|inode| Some(self.files[&inode?].size_bytes)))
    }

    /// Returns the file with this name, which is created if it is missing.
    pub fn create(&mut self, name: FileId) -> Inode {
        if let Some(inode) = self.find(name) {
            return inode;
        }
        self.created_count += 1;
        let inode = Inode(self.created_count);
        let file = File {
            kind: name.min(FileId::Wal),
            size_bytes: 0,
            pages: PageMap::new(),
            open_count: 0,
            dirty: BTreeMap::new(),
            captured_name: None,
            retained_bytes: 0,
        };
        self.files.insert(inode, file);
        self.names[name as usize] = Some(inode);
        inode
    }

    pub fn open(&mut self, inode: Inode) -> Result<(), FileError> {
        self.get_mut(inode)?.open_count += 1;
        Ok(())
    }

    pub fn close(&mut self, inode: Inode) {
        if let Ok(file) = self.get_mut(inode) {
            file.open_count = file.open_count.saturating_sub(1);
        }
        self.drop_unreachable_files();
    }

    pub fn unlink(&mut self, name: FileId) -> Result<(), FileError> {
        self.take_wal_name(name)?;
        self.drop_unreachable_files();
        Ok(())
    }

    pub fn rename(&mut self, source: FileId, target: FileId) -> Result<(), FileError> {
        if target == FileId::Database {
            return Err(FileError::NotPermitted);
        }
        self.names[target as usize] = Some(self.take_wal_name(source)?);
        self.drop_unreachable_files();
        Ok(())
    }

    /// Gives each file in `sources` its new name, all at once, and removes the others.
    pub fn replace_names(&mut self, sources: [Option<FileId>; 4]) {
        self.names = sources.map(|source| self.find(source?));
        self.drop_unreachable_files();
    }

    fn take_wal_name(&mut self, name: FileId) -> Result<Inode, FileError> {
        if name == FileId::Database {
            return Err(FileError::NotPermitted);
        }
        self.names[name as usize].take().ok_or(FileError::NotFound)
    }

    fn drop_unreachable_files(&mut self) {
        self.files
            .retain(|inode, file| file.open_count > 0 || self.names.contains(&Some(*inode)));
    }

    /// Returns one element for each existing file, or `None` if nothing changed.
    pub fn take_changes(&mut self) -> Option<Vec<FileChange>> {
        let sizes = self.get_sizes();
        let mut is_changed = sizes != std::mem::replace(&mut self.captured_sizes, sizes);
        let mut changes = Vec::new();
        for name in FileId::ALL {
            let Some(file) = self.find(name).and_then(|inode| self.files.get_mut(&inode)) else {
                continue;
            };
            let change = FileChange {
                name,
                source: file.captured_name.replace(name),
                retained_bytes: std::mem::replace(&mut file.retained_bytes, file.size_bytes),
                size_bytes: file.size_bytes,
                pages: std::mem::take(&mut file.dirty)
                    .into_iter()
                    .map(|(number, dirty)| {
                        (number, dirty.first_offset, file.pages[&number].clone())
                    })
                    .collect(),
            };
            is_changed |= change.source != Some(name)
                || change.retained_bytes != change.size_bytes
                || !change.pages.is_empty();
            changes.push(change);
        }
        is_changed.then_some(changes)
    }

    pub fn get_image(&self) -> FileImage {
        FileImage {
            sizes: self.get_sizes(),
            pages: self.names.map(|inode| {
                inode.map_or_else(PageMap::new, |inode| self.files[&inode].pages.clone())
            }),
        }
    }

    /// Keeps the database file unchanged on top of a new snapshot, which differs from `image` in the
    /// pages of `overlay`.
    pub fn rebase(&mut self, image: &FileImage, overlay: &PageRefs) {
        let sealed = &image.pages[FileId::Database as usize];
        if let Some(file) = self
            .find(FileId::Database)
            .and_then(|inode| self.files.get_mut(&inode))
        {
            file.pages.retain(|number, version| {
                !sealed
                    .get(number)
                    .is_some_and(|sealed| Arc::ptr_eq(version, sealed))
            });
            for (&number, &page) in overlay {
                (file.pages.entry(number)).or_insert_with(|| PageVersion::from_page_ref(page));
            }
        }
    }
}

impl FileImage {
    pub fn iterate_pages(
        &self,
        file: FileId,
    ) -> impl Iterator<Item = (PageKey, &Arc<PageVersion>)> {
        self.pages[file as usize]
            .iter()
            .map(move |(&page_number, version)| (PageKey { file, page_number }, version))
    }
}
