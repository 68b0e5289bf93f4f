//! Writes DuckDB's binary serialization, which [`crate::reader::Reader`] reads.

use crate::blocks::Pointer;
use crate::reader::END_OF_OBJECT;
use crate::varint;

#[derive(Default)]
pub struct Serializer {
    pub bytes: Vec<u8>,
}

impl Serializer {
    pub fn write_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    pub fn start_field(&mut self, field_id: u16) -> &mut Self {
        self.write_bytes(&field_id.to_le_bytes())
    }

    pub fn end_object(&mut self) -> &mut Self {
        self.start_field(END_OF_OBJECT)
    }

    pub fn write_word(&mut self, value: u64) -> &mut Self {
        self.write_bytes(&value.to_le_bytes())
    }

    /// Also writes an enumeration, or the length that starts a list.
    pub fn write_unsigned(&mut self, value: u64) -> &mut Self {
        varint::encode(value, &mut self.bytes);
        self
    }

    /// Also writes whether a nullable value follows.
    pub fn write_boolean(&mut self, value: bool) -> &mut Self {
        self.write_bytes(&[value.into()])
    }

    pub fn write_string(&mut self, text: &str) -> &mut Self {
        (self.write_unsigned(text.len() as u64)).write_bytes(text.as_bytes())
    }

    /// Writes a `MetaBlockPointer`.
    pub fn write_pointer(&mut self, pointer: Pointer) -> &mut Self {
        (self.start_field(100)).write_unsigned(Pointer::encode_part(Some(pointer)));
        (self.start_field(101)).write_unsigned(pointer.offset.into());
        self.end_object()
    }

    /// Writes a `RowGroupPointer`. `deletions` has each part that the row group's deletions occupy.
    pub fn write_row_group(
        &mut self,
        first_row_id: u64,
        row_count: u64,
        columns: &[Pointer],
        deletions: &[Pointer],
    ) -> &mut Self {
        self.start_field(100).write_unsigned(first_row_id);
        self.start_field(101).write_unsigned(row_count);
        for (field_id, pointers) in [(102, columns), (103, deletions)] {
            (self.start_field(field_id)).write_unsigned(pointers.len() as u64);
            for pointer in pointers {
                self.write_pointer(*pointer);
            }
        }
        self.end_object()
    }
}
