//! A result that a client reads in parts.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, NoData, RowDescription};

use super::casts::shorten_column_name;
use super::copy::{CopyFormat, CopyOptions, CopyWriter};
use super::encode::{COPY_DATA, DATA_ROW, write_rows};
use super::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result, contain_panic};
use super::types::{Formats, Type, get_type_modifier};
use super::wire::Wire;
use crate::{BatchStream, Rows};

const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";

pub struct OpenResult {
    pub schema: SchemaRef,
    batches: BatchStream,
    unsent_rows: Option<RecordBatch>,
    /// The last row sent, unless the client has since asked for a row beyond the end.
    current_row: Option<RecordBatch>,
}

impl OpenResult {
    pub fn new(rows: Rows) -> Result<Self> {
        pagelayer_values::text::check_schema(&rows.schema)?;
        if i16::try_from(rows.schema.fields().len()).is_err() {
            return Err(Error::new(
                PROGRAM_LIMIT_EXCEEDED,
                format!("a result can have at most {} columns", i16::MAX),
            ));
        }
        Ok(Self {
            schema: rows.schema,
            batches: rows.batches.fuse().boxed(),
            unsent_rows: None,
            current_row: None,
        })
    }

    pub fn from_text(column_name: &str, text: &str) -> Result<Self> {
        let batch = RecordBatch::try_from_iter([(
            column_name,
            Arc::new(StringArray::from(vec![text])) as ArrayRef,
        )])?;
        Self::new(Rows {
            schema: batch.schema(),
            batches: stream::iter([Ok(batch)]).boxed(),
        })
    }

    async fn take_rows(
        &mut self,
        wire: &mut Wire,
        max_row_count: usize,
    ) -> Result<Option<RecordBatch>> {
        while max_row_count > 0 && self.unsent_rows.is_none() {
            let Some(batch) = wire
                .run_cancellable(async { Ok(self.batches.try_next().await?) })
                .await?
            else {
                break;
            };
            self.unsent_rows = (batch.num_rows() > 0).then_some(batch);
        }
        Ok(self
            .unsent_rows
            .take_if(|_| max_row_count > 0)
            .map(|batch| {
                if batch.num_rows() <= max_row_count {
                    return batch;
                }
                self.unsent_rows =
                    Some(batch.slice(max_row_count, batch.num_rows() - max_row_count));
                batch.slice(0, max_row_count)
            }))
    }

    /// Returns the number of rows sent.
    pub async fn send_rows(
        &mut self,
        wire: &mut Wire,
        formats: &Formats,
        max_row_count: usize,
    ) -> Result<usize> {
        self.send_messages(wire, DATA_ROW, formats, max_row_count)
            .await
    }

    /// As [`Self::send_rows`], but a `max_row_count` of 0 sends the current row again.
    pub async fn fetch_rows(
        &mut self,
        wire: &mut Wire,
        formats: &Formats,
        max_row_count: usize,
    ) -> Result<usize> {
        match &self.current_row {
            Some(row) if max_row_count == 0 => {
                append_rows(&mut wire.output, DATA_ROW, &self.schema, row, formats)?;
                Ok(1)
            }
            _ => self.send_rows(wire, formats, max_row_count).await,
        }
    }

    async fn send_messages(
        &mut self,
        wire: &mut Wire,
        message_type: u8,
        formats: &Formats,
        max_row_count: usize,
    ) -> Result<usize> {
        let mut row_count = 0;
        while let Some(batch) = self.take_rows(wire, max_row_count - row_count).await? {
            let output = &mut wire.output;
            append_rows(output, message_type, &self.schema, &batch, formats)?;
            row_count += batch.num_rows();
            self.current_row = Some(batch.slice(batch.num_rows() - 1, 1));
            wire.flush_if_full().await?;
        }
        if row_count < max_row_count {
            self.current_row = None;
        }
        Ok(row_count)
    }

    /// Sends all rows as the data of a COPY, and returns their number.
    pub async fn copy_rows(&mut self, wire: &mut Wire, options: &CopyOptions) -> Result<usize> {
        if options.format == CopyFormat::Binary {
            return self.copy_binary_rows(wire).await;
        }
        let (schema, formats) = (self.schema.clone(), Formats::default());
        let column_names = Vec::from_iter(schema.fields().iter().map(|field| &**field.name()));
        let (column_count, writer) = (column_names.len(), CopyWriter::new(options, column_names)?);
        wire.queue_message(CopyOutResponse::new(
            0,
            column_count as i16,
            vec![0; column_count],
        ))?;
        writer.write_header(&mut wire.output);
        let (mut messages, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = self.take_rows(wire, usize::MAX).await? {
            messages.clear();
            append_rows(&mut messages, DATA_ROW, &schema, &batch, &formats)?;
            writer.write_rows(&mut wire.output, &messages);
            row_count += batch.num_rows();
            wire.flush_if_full().await?;
        }
        wire.queue_message(CopyDone::new())?;
        Ok(row_count)
    }

    async fn copy_binary_rows(&mut self, wire: &mut Wire) -> Result<usize> {
        let (column_count, formats) = (self.schema.fields().len(), Formats(vec![1]));
        let first_row = self.take_rows(wire, 1).await?;
        wire.queue_message(CopyOutResponse::new(
            1,
            column_count as i16,
            vec![1; column_count],
        ))?;
        // ADBC expects the header and the first row, or the trailer, in one message.
        let (mut data, mut row_count) = (COPY_HEADER.to_vec(), 0);
        if let Some(first_row) = first_row {
            append_rows(&mut data, COPY_DATA, &self.schema, &first_row, &formats)?;
            data.drain(COPY_HEADER.len()..COPY_HEADER.len() + 5);
            wire.queue_message(CopyData::new(std::mem::take(&mut data).into()))?;
            row_count = 1 + self
                .send_messages(wire, COPY_DATA, &formats, usize::MAX)
                .await?;
        }
        data.extend_from_slice(COPY_TRAILER);
        wire.queue_message(CopyData::new(Bytes::from(data)))?;
        wire.queue_message(CopyDone::new())?;
        Ok(row_count)
    }
}

/// After an error, `output` has none of the batch, and so only whole messages.
fn append_rows(
    output: &mut Vec<u8>,
    message_type: u8,
    schema: &Schema,
    batch: &RecordBatch,
    formats: &Formats,
) -> Result<()> {
    let length = output.len();
    contain_panic(|| write_rows(output, message_type, schema, batch, formats))
        .inspect_err(|_| output.truncate(length))
}

pub fn queue_description(
    wire: &mut Wire,
    schema: Option<&Schema>,
    formats: &Formats,
) -> Result<()> {
    let Some(schema) = schema else {
        return wire.queue_message(NoData::new());
    };
    let fields = schema.fields().iter().enumerate().map(|(index, field)| {
        let (name, column_type) = (
            shorten_column_name(field.name()).replace('\0', "\\0"),
            Type::from_field(field),
        );
        FieldDescription::new(
            name,
            0,
            0,
            column_type.get_oid(),
            column_type.get_size_bytes(),
            get_type_modifier(schema, field),
            formats.is_binary(index).into(),
        )
    });
    wire.queue_message(RowDescription::new(fields.collect()))
}
