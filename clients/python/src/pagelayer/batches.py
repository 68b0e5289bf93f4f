"""Turns a user's data into Arrow batches that fit a message and can be sent again."""

import contextlib
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import Any

import pyarrow as pa

TARGET_BATCH_BYTES = 4 << 20


def split_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Halves each batch until it has at most `TARGET_BATCH_BYTES`, or halving no longer helps."""
    for batch in batches:
        if batch.nbytes <= TARGET_BATCH_BYTES or batch.num_rows == 1:
            yield batch
            continue
        halves = [batch.slice(0, batch.num_rows // 2), batch.slice(batch.num_rows // 2)]
        # Slices share their dictionaries and view buffers, and each message would repeat them.
        if sum(half.nbytes for half in halves) > 1.5 * batch.nbytes:
            yield batch
        else:
            yield from split_batches(halves)


def create_messages(stream: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    """Yields at least one batch, because ADBC sends the command only with the first."""
    batches = split_batches(stream)
    first_batch = next(batches, None)
    yield pa.RecordBatch.from_pylist([], stream.schema) if first_batch is None else first_batch
    yield from batches


def convert_to_table(data: Any) -> pa.Table:
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(data, pandas.DataFrame):
        # A named index is data. An unnamed one holds row numbers.
        return pa.Table.from_pandas(data, preserve_index=all(data.index.names))
    return pa.table(data)


@contextlib.contextmanager
def open_replayable(data: Any) -> Iterator[tuple[Callable[[], pa.RecordBatchReader], int]]:
    """Yields a function that returns all of `data` as a new stream on each call, and its bytes.

    Data without a length is a stream that can be read once, so it is spooled to a temporary file.
    """
    if not hasattr(data, "__arrow_c_stream__") or isinstance(data, Sized):
        table = convert_to_table(data)
        batches = list(create_messages(table.to_reader()))
        yield (lambda: pa.RecordBatchReader.from_batches(table.schema, batches)), table.nbytes
        return
    with tempfile.NamedTemporaryFile(prefix="pagelayer-") as spool_file:
        stream = pa.RecordBatchReader.from_stream(data)
        with pa.ipc.new_stream(spool_file.name, stream.schema) as spool:
            for batch in create_messages(stream):
                spool.write_batch(batch)
        yield (
            (lambda: pa.ipc.open_stream(pa.OSFile(spool_file.name))),
            os.path.getsize(spool_file.name),
        )
