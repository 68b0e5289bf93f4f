//! A [`Disk`] in memory, for tests and the simulation: power loss, a full disk and I/O errors.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::disk::{Disk, DiskFile};

const BLOCK_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

type Block = Arc<[u8; BLOCK_BYTES]>;
type InodeNumber = u64;

#[derive(Clone, Default)]
struct Inode {
    size: u64,
    blocks: BTreeMap<u64, Block>,
    durable_size: u64,
    /// The durable contents of each block that has changed since the last `sync`.
    durable_blocks: BTreeMap<u64, Option<Block>>,
    handle_count: usize,
}

impl Inode {
    fn replace_block(&mut self, number: u64, block: Option<Block>) {
        let previous = match block {
            Some(block) => self.blocks.insert(number, block),
            None => self.blocks.remove(&number),
        };
        self.durable_blocks.entry(number).or_insert(previous);
    }

    fn copy_block(&self, number: u64) -> [u8; BLOCK_BYTES] {
        self.blocks
            .get(&number)
            .map_or([0; BLOCK_BYTES], |block| **block)
    }

    fn zero_range(&mut self, start: u64, end: u64) {
        let numbers = start / BLOCK_BYTES as u64..end.div_ceil(BLOCK_BYTES as u64);
        for number in self
            .blocks
            .range(numbers)
            .map(|(number, _)| *number)
            .collect::<Vec<_>>()
        {
            let range = get_range_in_block(number, start, end);
            let remainder = (range.len() < BLOCK_BYTES).then(|| {
                let mut block = self.copy_block(number);
                block[range].fill(0);
                Arc::new(block)
            });
            self.replace_block(number, remainder);
        }
    }

    fn mark_durable(&mut self) {
        self.durable_blocks.clear();
        self.durable_size = self.size;
    }

    fn lose_unsynced_writes(&mut self, random: &mut StdRng) {
        // Each file keeps none, all, or a random half of its unsynced sectors.
        let keep_probability = [0.0, 1.0, 0.5][random.random_range(0..3)];
        for (number, durable_block) in std::mem::take(&mut self.durable_blocks) {
            let mut block = self.copy_block(number);
            let durable_block = durable_block.map_or([0; BLOCK_BYTES], |block| *block);
            for (sector, durable_sector) in block
                .chunks_mut(SECTOR_BYTES)
                .zip(durable_block.chunks(SECTOR_BYTES))
            {
                if !random.random_bool(keep_probability) {
                    sector.copy_from_slice(durable_sector);
                }
            }
            self.replace_block(number, (block != [0; BLOCK_BYTES]).then(|| Arc::new(block)));
        }
        let end = self.size.max(self.durable_size);
        if !random.random_bool(keep_probability) {
            self.size = self.durable_size;
        }
        self.zero_range(self.size, end);
        self.mark_durable();
    }
}

fn get_range_in_block(number: u64, start: u64, end: u64) -> std::ops::Range<usize> {
    let block_start = number * BLOCK_BYTES as u64;
    start.saturating_sub(block_start) as usize..(end - block_start).min(BLOCK_BYTES as u64) as usize
}

#[derive(Clone, Default)]
struct DiskState {
    inodes: BTreeMap<InodeNumber, Inode>,
    names: BTreeMap<String, InodeNumber>,
    durable_names: BTreeMap<String, InodeNumber>,
    next_inode_number: InodeNumber,
    capacity_bytes: Option<u64>,
    /// The number of changes that succeed before every operation fails.
    remaining_change_count: Option<u64>,
    failing_sync_count: u64,
    is_detached: bool,
}

impl DiskState {
    fn check_attached(&self) -> io::Result<()> {
        if self.is_detached {
            return Err(io::Error::other("the disk is detached"));
        }
        Ok(())
    }

    fn begin_change(&mut self) -> io::Result<()> {
        match &mut self.remaining_change_count {
            Some(0) => self.is_detached = true,
            Some(count) => *count -= 1,
            None => {}
        }
        self.check_attached()
    }

    fn used_bytes(&self) -> u64 {
        let block_counts = self
            .names
            .values()
            .map(|number| self.inodes[number].blocks.len());
        (block_counts.sum::<usize>() * BLOCK_BYTES) as u64
    }

    fn available_bytes(&self) -> u64 {
        self.capacity_bytes
            .unwrap_or(1 << 40)
            .saturating_sub(self.used_bytes())
    }

    fn get_inode_mut(&mut self, number: InodeNumber) -> &mut Inode {
        self.inodes
            .get_mut(&number)
            .expect("an inode outlives its names and handles")
    }

    fn drop_unreferenced_inodes(&mut self) {
        let named: BTreeSet<_> = self
            .names
            .values()
            .chain(self.durable_names.values())
            .collect();
        self.inodes
            .retain(|number, inode| inode.handle_count > 0 || named.contains(number));
    }
}

/// Clones share the files.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    /// Returns an independent copy, unsynced writes included: an image for a later rollback.
    #[must_use]
    pub fn fork(&self) -> Self {
        let mut state = DiskState {
            is_detached: false,
            remaining_change_count: None,
            ..self.0.lock().clone()
        };
        state
            .inodes
            .values_mut()
            .for_each(|inode| inode.handle_count = 0);
        Self(Arc::new(Mutex::new(state)))
    }

    /// A process crash: every operation on `self` fails from now on, and the returned disk has the
    /// same contents.
    #[must_use]
    pub fn detach(&self) -> Self {
        self.0.lock().is_detached = true;
        self.fork()
    }

    /// Like [`Self::detach`], but each unsynced sector, size and name may be lost.
    #[must_use]
    pub fn lose_power(&self, seed: u64) -> Self {
        let (disk, mut random) = (self.detach(), StdRng::seed_from_u64(seed));
        let mut state = disk.0.lock();
        // Changes of names that share an inode belong to a rename, which is atomic.
        let keeps_all_names = random.random_bool(0.5);
        let durable_numbers: BTreeSet<_> = state.durable_names.values().copied().collect();
        let current_numbers: BTreeSet<_> = state.names.values().copied().collect();
        if !keeps_all_names {
            let mut names = state.durable_names.clone();
            names.retain(|name, number| {
                let is_removed =
                    !current_numbers.contains(number) && !state.names.contains_key(name);
                !is_removed || random.random_bool(0.5)
            });
            for (name, number) in &state.names {
                if !durable_numbers.contains(number) && random.random_bool(0.5) {
                    names.insert(name.clone(), *number);
                }
            }
            state.names = names;
        }
        state.durable_names = state.names.clone();
        state.drop_unreferenced_inodes();
        state
            .inodes
            .values_mut()
            .for_each(|inode| inode.lose_unsynced_writes(&mut random));
        drop(state);
        disk
    }

    /// Lets `change_count` more writes, syncs and name changes succeed, and then detaches the disk.
    pub fn detach_after(&self, change_count: u64) {
        self.0.lock().remaining_change_count = Some(change_count);
    }

    /// Makes the next `sync_count` calls of [`DiskFile::sync`] fail.
    pub fn fail_syncs(&self, sync_count: u64) {
        self.0.lock().failing_sync_count = sync_count;
    }

    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Durably inverts the byte at `offset` of an existing file.
    pub fn flip_byte(&self, name: &str, offset: u64) {
        let mut state = self.0.lock();
        let inode_number = state.names[name];
        let inode = state.get_inode_mut(inode_number);
        let number = offset / BLOCK_BYTES as u64;
        let mut block = inode.copy_block(number);
        block[offset as usize % BLOCK_BYTES] ^= 0xff;
        inode.blocks.insert(number, Arc::new(block));
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.check_attached()?;
        if !state.names.contains_key(name) {
            state.begin_change()?;
            let number = state.next_inode_number;
            state.next_inode_number += 1;
            state.inodes.insert(number, Inode::default());
            state.names.insert(name.to_owned(), number);
        }
        let inode_number = state.names[name];
        state.get_inode_mut(inode_number).handle_count += 1;
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode_number,
        }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        state.check_attached()?;
        Ok(state.names.keys().cloned().collect())
    }

    fn rename(&self, source_name: &str, target_name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_change()?;
        let number = state
            .names
            .remove(source_name)
            .ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(target_name.to_owned(), number);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_change()?;
        state.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_change()?;
        state.durable_names = state.names.clone();
        state.drop_unreferenced_inodes();
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().available_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode_number: InodeNumber,
}

impl MemoryFile {
    fn inspect<T>(&self, read: impl FnOnce(&Inode) -> T) -> io::Result<T> {
        let state = self.disk.0.lock();
        state.check_attached()?;
        Ok(read(&state.inodes[&self.inode_number]))
    }

    fn modify(&self, change: impl FnOnce(&mut Inode)) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.begin_change()?;
        change(state.get_inode_mut(self.inode_number));
        Ok(())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        self.disk
            .0
            .lock()
            .get_inode_mut(self.inode_number)
            .handle_count -= 1;
    }
}

impl DiskFile for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        self.inspect(|inode| {
            if end > inode.size && !buffer.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut remainder = buffer;
            for number in offset / BLOCK_BYTES as u64..end.div_ceil(BLOCK_BYTES as u64) {
                let range = get_range_in_block(number, offset, end);
                let (target, rest) = remainder.split_at_mut(range.len());
                match inode.blocks.get(&number) {
                    Some(block) => target.copy_from_slice(&block[range]),
                    None => target.fill(0),
                }
                remainder = rest;
            }
            Ok(())
        })?
    }

    /// On a full disk it writes the blocks that fit, and then fails.
    fn write_all_at(&self, mut bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.begin_change()?;
        let mut free_block_count = state.available_bytes() / BLOCK_BYTES as u64;
        let inode = state.get_inode_mut(self.inode_number);
        let end = offset + bytes.len() as u64;
        for number in offset / BLOCK_BYTES as u64..end.div_ceil(BLOCK_BYTES as u64) {
            if !inode.blocks.contains_key(&number) {
                free_block_count = free_block_count
                    .checked_sub(1)
                    .ok_or(io::ErrorKind::StorageFull)?;
            }
            let range = get_range_in_block(number, offset, end);
            let (source, rest) = bytes.split_at(range.len());
            inode.size = inode
                .size
                .max(number * BLOCK_BYTES as u64 + range.end as u64);
            let mut block = inode.copy_block(number);
            block[range].copy_from_slice(source);
            inode.replace_block(number, Some(Arc::new(block)));
            bytes = rest;
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.inspect(|inode| inode.size)
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.modify(|inode| {
            if size_bytes < inode.size {
                inode.zero_range(size_bytes, inode.size.next_multiple_of(BLOCK_BYTES as u64));
            }
            inode.size = size_bytes;
        })
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.inspect(|inode| (inode.blocks.len() * BLOCK_BYTES) as u64)
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.modify(|inode| inode.zero_range(offset, offset + length))
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.begin_change()?;
        if state.failing_sync_count > 0 {
            state.failing_sync_count -= 1;
            return Err(io::Error::other("injected fsync failure"));
        }
        state.get_inode_mut(self.inode_number).mark_durable();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
        let file = disk.open(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    #[test]
    fn power_loss_keeps_synced_bytes_and_loses_tears_or_keeps_the_rest() {
        let mut outcomes = BTreeSet::new();
        for seed in 0..32 {
            let disk = MemoryDisk::default();
            let file = disk.open("data").unwrap();
            file.write_all_at(&[1; 5000], 0).unwrap();
            file.sync().unwrap();
            disk.sync_directory().unwrap();
            file.write_all_at(&[2; 9000], 5000).unwrap();

            let bytes = read_file(&disk.lose_power(seed), "data");
            assert!(file.sync().is_err());
            assert_eq!(bytes[..5000], [1; 5000]);
            outcomes.insert((bytes.contains(&2), bytes.contains(&0)));
        }
        assert!(outcomes.is_superset(&[(false, false), (true, false), (true, true)].into()));
    }

    #[test]
    fn a_hole_reads_as_zeros_and_frees_space_on_a_full_disk() {
        let disk = MemoryDisk::default();
        disk.set_capacity(Some(3 * 4096));
        let file = disk.open("data").unwrap();
        let error = file.write_all_at(&[1; 4 * 4096], 0).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);

        file.punch_hole(4000, 4200).unwrap();
        assert_eq!(disk.available_bytes().unwrap(), 4096);
        assert_eq!(
            read_file(&disk, "data"),
            [vec![1; 4000], vec![0; 4200], vec![1; 4088]].concat()
        );
    }
}
