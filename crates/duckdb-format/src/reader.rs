//! Reads DuckDB's binary serialization from a metadata chain.
//!
//! An object is a series of fields and a terminator. A field is a 16-bit id and a value without a
//! length or a type, so only a reader that knows the class can find its end.

use bytes::Bytes;

use crate::blocks::{BlockSource, Chain, Pointer};
use crate::error::{FormatError, Result, ensure, unsupported};
use crate::varint;

pub const END_OF_OBJECT: u16 = 0xffff;

#[derive(Clone)]
pub struct Reader<'a> {
    source: &'a dyn BlockSource,
    chain: Chain,
    buffer: Bytes,
    position: usize,
    /// The number of bytes that precede `buffer`.
    buffer_offset: u64,
    /// Where `buffer` starts. It can start with the last bytes of an earlier part.
    buffer_start: Pointer,
    /// Where the last part in `buffer` starts, in the file and in `buffer`.
    last_part: (Pointer, usize),
    /// The bytes that were read, up to `recorded_position` in `buffer`.
    recording: Option<Vec<u8>>,
    recorded_position: usize,
}

impl<'a> Reader<'a> {
    pub fn new(source: &'a dyn BlockSource, start: Pointer) -> Self {
        Self {
            source,
            chain: Chain::new(start),
            buffer: Bytes::new(),
            position: 0,
            buffer_offset: 0,
            buffer_start: start,
            last_part: (start, 0),
            recording: None,
            recorded_position: 0,
        }
    }

    /// Returns the bytes that were read since the first call. The caller may edit them.
    pub fn record_bytes(&mut self) -> &mut Vec<u8> {
        if let Some(recording) = &mut self.recording {
            recording.extend_from_slice(&self.buffer[self.recorded_position..self.position]);
        }
        self.recorded_position = self.position;
        self.recording.get_or_insert_default()
    }

    /// Omits what `read` consumes from [`Self::record_bytes`].
    pub fn read_unrecorded<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let length = self.recording.is_some().then(|| self.record_bytes().len());
        let value = read(self)?;
        if let Some(length) = length {
            self.record_bytes().truncate(length);
        }
        Ok(value)
    }

    /// The number of bytes that were read.
    pub fn get_offset(&self) -> u64 {
        self.buffer_offset + self.position as u64
    }

    /// Where another reader would continue.
    pub fn get_pointer(&self) -> Pointer {
        match self.position.checked_sub(self.last_part.1) {
            Some(byte_count) => self.last_part.0.advance(byte_count),
            None => self.buffer_start.advance(self.position),
        }
    }

    /// Appends exactly the bytes that `read` consumes to `output`, unlike [`Self::record_bytes`].
    pub fn copy_bytes<T>(
        &mut self,
        output: &mut Vec<u8>,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut start = self.clone();
        let value = read(self)?;
        let byte_count = self.get_offset() - start.get_offset();
        start.visit_bytes(byte_count, |bytes| output.extend_from_slice(bytes))?;
        Ok(value)
    }

    #[inline]
    fn get_unread(&self) -> &[u8] {
        &self.buffer[self.position..]
    }

    /// Appends the next part to the unread bytes. Only a value that needs it may call this, because
    /// the link after the last needed part can be stale.
    #[cold]
    fn load_part(&mut self) -> Result<()> {
        let (part, part_start) = self.chain.read_part(self.source)?;
        if self.recording.is_some() {
            self.record_bytes();
        }
        self.buffer_start = match self.get_unread() {
            [] => part_start,
            _ => self.get_pointer(),
        };
        self.last_part = (part_start, self.get_unread().len());
        self.buffer = match self.get_unread() {
            [] => part,
            unread => [unread, &part].concat().into(),
        };
        self.buffer_offset += self.position as u64;
        (self.position, self.recorded_position) = (0, 0);
        Ok(())
    }

    /// Returns at least one of the next bytes, without consuming any.
    fn peek_bytes(&mut self) -> Result<&[u8]> {
        self.peek_array::<1>()?;
        Ok(self.get_unread())
    }

    #[inline]
    fn peek_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        loop {
            match self.get_unread().first_chunk() {
                Some(bytes) => return Ok(*bytes),
                None => self.load_part()?,
            }
        }
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes = self.peek_array()?;
        self.position += N;
        Ok(bytes)
    }

    pub fn read_word(&mut self) -> Result<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub fn read_boolean(&mut self) -> Result<bool> {
        let [byte] = self.read_array()?;
        ensure!(byte <= 1, "a Boolean is {byte}, expected 0 or 1");
        Ok(byte == 1)
    }

    #[inline]
    fn read_varint(&mut self) -> Result<(u64, usize)> {
        loop {
            if let Some((value, length)) = varint::decode(self.get_unread()) {
                self.position += length;
                return Ok((value, length));
            }
            ensure!(
                self.get_unread().len() < varint::MAX_BYTES,
                "an integer exceeds 64 bits"
            );
            self.load_part()?;
        }
    }

    #[inline]
    pub fn read_unsigned(&mut self) -> Result<u64> {
        Ok(self.read_varint()?.0)
    }

    pub fn read_signed(&mut self) -> Result<i64> {
        let (value, length) = self.read_varint()?;
        Ok(varint::extend_sign(value, length))
    }

    fn visit_bytes(&mut self, mut byte_count: u64, mut visit: impl FnMut(&[u8])) -> Result<()> {
        while byte_count > 0 {
            let bytes = self.peek_bytes()?;
            let length = byte_count.min(bytes.len() as u64);
            visit(&bytes[..length as usize]);
            self.position += length as usize;
            byte_count -= length;
        }
        Ok(())
    }

    pub fn skip_bytes(&mut self, byte_count: u64) -> Result<()> {
        self.visit_bytes(byte_count, |_| {})
    }

    /// Returns whether the next `byte_count` bytes of both readers are equal, and if so consumes them.
    pub fn compare_bytes(&mut self, other: &mut Self, mut byte_count: u64) -> Result<bool> {
        while byte_count > 0 {
            let (left, right) = (self.peek_bytes()?, other.peek_bytes()?);
            let length = byte_count.min(left.len().min(right.len()) as u64) as usize;
            if left[..length] != right[..length] {
                return Ok(false);
            }
            self.position += length;
            other.position += length;
            byte_count -= length as u64;
        }
        Ok(true)
    }

    /// Skips a length and that many bytes.
    pub fn skip_blob(&mut self) -> Result<()> {
        let byte_count = self.read_unsigned()?;
        self.skip_bytes(byte_count)
    }

    pub fn read_string(&mut self) -> Result<String> {
        let (byte_count, mut text) = (self.read_unsigned()?, Vec::new());
        self.visit_bytes(byte_count, |bytes| text.extend_from_slice(bytes))?;
        String::from_utf8(text).map_err(|error| unsupported!("a name is not UTF-8: {error}"))
    }

    /// Reads a count and that many elements. Each call of `read_element` must consume a byte.
    pub fn read_list<T>(
        &mut self,
        mut read_element: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        (0..self.read_unsigned()?)
            .map(|_| read_element(self))
            .collect()
    }

    /// Reads a list that has one element for each of `items`.
    pub fn read_parallel_list<T>(
        &mut self,
        items: &[T],
        mut read_element: impl FnMut(&mut Self, &T) -> Result<()>,
    ) -> Result<()> {
        let (count, expected_count) = (self.read_unsigned()?, items.len() as u64);
        ensure!(
            count == expected_count,
            "a list has {count} elements, expected {expected_count}"
        );
        items.iter().try_for_each(|item| read_element(self, item))
    }

    /// Consumes the next field's id if it is `field_id`.
    #[inline]
    pub fn accept_field(&mut self, field_id: u16) -> Result<bool> {
        let is_present = self.peek_array()? == field_id.to_le_bytes();
        if is_present {
            self.position += 2;
        }
        Ok(is_present)
    }

    #[inline]
    pub fn expect_field(&mut self, field_id: u16) -> Result<&mut Self> {
        match u16::from_le_bytes(self.read_array()?) {
            actual_id if actual_id == field_id => Ok(self),
            actual_id => Err(self.describe_unknown_field(actual_id, field_id)),
        }
    }

    #[cold]
    fn describe_unknown_field(&self, actual_id: u16, expected_id: u16) -> FormatError {
        let offset = self.get_offset();
        unsupported!(
            "the metadata has field {actual_id} before offset {offset}, expected {expected_id}"
        )
    }

    /// Reads a field that DuckDB omits if it has the default value.
    #[inline]
    pub fn read_optional<T: Default>(
        &mut self,
        field_id: u16,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        match self.accept_field(field_id)? {
            true => read(self),
            false => Ok(T::default()),
        }
    }

    /// Returns whether the nullable field `field_id` follows and has a value, which comes next.
    pub fn accept_nullable(&mut self, field_id: u16) -> Result<bool> {
        self.read_optional(field_id, Self::read_boolean)
    }

    #[inline]
    pub fn end_object(&mut self) -> Result<()> {
        self.expect_field(END_OF_OBJECT).map(drop)
    }

    /// Reads a `MetaBlockPointer`.
    #[inline]
    pub fn read_pointer(&mut self) -> Result<Pointer> {
        let part = self.read_optional(100, Self::read_unsigned)?;
        let offset = self.read_optional(101, Self::read_unsigned)?;
        self.end_object()?;
        Pointer::decode(part, offset)?.ok_or_else(|| unsupported!("a metadata pointer is null"))
    }
}
