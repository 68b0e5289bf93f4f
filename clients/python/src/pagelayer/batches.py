"""Turns a user's data into Arrow batches that fit a message and can be sent again."""

import contextlib
import functools
import itertools
import math
import os
import tempfile
import threading
import weakref
from collections.abc import Callable, Hashable, Iterable, Iterator, Sized
from typing import Any, NamedTuple

import pyarrow as pa

from pagelayer.cancellation import POLL_INTERVAL_SECONDS, Cancellation, get_cancellation
from pagelayer.frames import check_column_types, convert_to_table

TARGET_BATCH_BYTES = 4 << 20
# A smaller stream is spooled before its upload, whose timeout then follows its exact size.
OVERLAP_THRESHOLD_BYTES = 32 << 20
# What an upload's timeout assumes for the part of a stream that is not spooled yet.
UNKNOWN_SIZE_BYTES = 512 << 20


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


def has_union_or_list_view(data_type: pa.DataType) -> bool:
    if isinstance(data_type, pa.BaseExtensionType):
        return has_union_or_list_view(data_type.storage_type)
    if isinstance(data_type, pa.DictionaryType):
        return has_union_or_list_view(data_type.value_type)
    return isinstance(data_type, pa.UnionType | pa.ListViewType | pa.LargeListViewType) or any(
        has_union_or_list_view(data_type.field(index).type) for index in range(data_type.num_fields)
    )


def copy_unsliceable_columns(batch: pa.RecordBatch) -> pa.RecordBatch:
    """ADBC's IPC writer panics on a slice of a union or a list view."""
    if not any(map(has_union_or_list_view, batch.schema.types)):
        return batch
    columns = [
        pa.concat_arrays([column]) if has_union_or_list_view(column.type) else column
        for column in batch.columns
    ]
    return pa.RecordBatch.from_arrays(columns, schema=batch.schema)


def create_messages(stream: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    """Yields at least one batch, because ADBC sends the command only with the first."""
    batches = map(copy_unsliceable_columns, split_batches(stream))
    first_batch = next(batches, None)
    yield pa.RecordBatch.from_pylist([], stream.schema) if first_batch is None else first_batch
    yield from batches


class Replayable(NamedTuple):
    # Returns all rows as a new stream.
    open_stream: Callable[[], pa.RecordBatchReader]
    get_size_bytes: Callable[[], int]


class Spool:
    """A stream in a temporary file, which can be read while it is written.

    A reader's stream ends without an error only if it had every batch of the source.
    """

    def __init__(self, source: pa.RecordBatchReader, path: str) -> None:
        self.schema, self._path = source.schema, path
        self._batches = create_messages(source)
        self._file = pa.OSFile(path, "w")
        self._writer = pa.ipc.new_stream(self._file, self.schema)
        self._progress = threading.Condition()
        self._batch_count = self._size_bytes = self.row_count = 0
        self.is_complete = self._was_estimated = False
        self.error: BaseException | None = None

    def write_batches(self, limit_bytes: float = math.inf) -> None:
        """Returns at the end of the source, at `limit_bytes`, or after `fail`."""
        while self._size_bytes < limit_bytes and not (self.is_complete or self.error):
            if (batch := next(self._batches, None)) is not None:
                self._writer.write_batch(batch)
                self.row_count += batch.num_rows
            with self._progress:
                self._batch_count += batch is not None
                self._size_bytes, self.is_complete = self._file.tell(), batch is None
                self._progress.notify_all()

    def write_remaining_batches(self) -> None:
        """Stores an exception in `error`."""
        try:
            self.write_batches()
        except BaseException as error:
            self.fail(error)

    def fail(self, error: BaseException) -> None:
        with self._progress:
            self.error = self.error or error
            self._progress.notify_all()

    def estimate_size_bytes(self) -> int:
        """Any call but the first waits for the whole source, so that no retry times out on it."""
        with self._progress:
            if self._was_estimated:
                self._wait_for_batch(math.inf, get_cancellation())
            self._was_estimated = True
            return self._size_bytes + (0 if self.is_complete else UNKNOWN_SIZE_BYTES)

    def open_stream(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(
            self.schema, self._read_batches(get_cancellation())
        )

    def close(self) -> None:
        """Releases the source. A complete spool stays readable."""
        if not self.is_complete:
            self.fail(OSError("the spool is closed"))
        self._batches = iter(())
        self._file.close()

    def _wait_for_batch(self, index: float, cancellation: Cancellation) -> None:
        while index >= self._batch_count and not (self.is_complete or self.error):
            cancellation.check()
            self._progress.wait(POLL_INTERVAL_SECONDS)

    def _read_batches(self, cancellation: Cancellation) -> Iterator[pa.RecordBatch]:
        with pa.OSFile(self._path) as file:
            reader = pa.ipc.open_stream(file)
            for index in itertools.count():
                with self._progress:
                    self._wait_for_batch(index, cancellation)
                    if self.error:
                        raise OSError("the source of the rows has failed")
                    if index == self._batch_count:
                        return
                yield reader.read_next_batch()


@contextlib.contextmanager
def open_replayable(
    source: pa.RecordBatchReader, interrupt_source: Callable[[], None] | None = None
) -> Iterator[Replayable]:
    """Spools `source` to a temporary file.

    With `interrupt_source`, another thread spools the rest of a large stream during the upload. Its
    exception then replaces that of the `with` block.
    """
    with (
        contextlib.ExitStack() as cleanup,
        tempfile.NamedTemporaryFile(prefix="pagelayer-") as file,
        contextlib.closing(Spool(source, file.name)) as spool,
    ):
        spool.write_batches(OVERLAP_THRESHOLD_BYTES if interrupt_source else math.inf)
        if spool.is_complete or interrupt_source is None:
            yield Replayable(spool.open_stream, spool.estimate_size_bytes)
            return
        # The last close of the unlinked file frees its blocks, in about 0.3 s for each gigabyte.
        cleanup.callback(threading.Thread(target=os.close, args=[os.dup(file.fileno())]).start)
        thread = threading.Thread(target=spool.write_remaining_batches)
        thread.start()
        try:
            yield Replayable(spool.open_stream, spool.estimate_size_bytes)
        except Exception:
            if spool.error is None:
                raise
            raise spool.error from None
        finally:
            if not (spool.is_complete or spool.error):
                spool.fail(OSError("the upload has ended"))
                interrupt_source()
            thread.join()


# Each reader that an ingest has read. Its spool stays until an ingest of it succeeds.
_spools_by_reader = weakref.WeakKeyDictionary[pa.RecordBatchReader, Spool | None]()


def spool_stream(data: Any) -> Spool:
    """Returns a complete spool, whose file lasts until it is dropped."""
    # The C stream interface would turn KeyboardInterrupt into an Arrow error.
    is_reader = isinstance(data, pa.RecordBatchReader)
    source = data if is_reader else pa.RecordBatchReader.from_stream(data)
    check_column_types(data, source.schema)
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(tempfile.NamedTemporaryFile(prefix="pagelayer-"))
        with contextlib.closing(Spool(source, file.name)) as spool:
            spool.write_batches()
        weakref.finalize(spool, stack.pop_all().close)
    return spool


def get_spool(data: Any) -> Spool:
    """Returns the spool that a failed ingest of the stream `data` has left, or else a new one."""
    if not isinstance(data, pa.RecordBatchReader):
        return spool_stream(data)
    if data not in _spools_by_reader:
        _spools_by_reader[data] = None
        _spools_by_reader[data] = spool_stream(data)
    if (spool := _spools_by_reader[data]) is None:
        raise ValueError("an earlier ingest has consumed this RecordBatchReader: open a new one")
    return spool


# The targets of the failed ingests that may have consumed rows of a stream. Each value is whether
# a stream with rows has been stored in that target since.
_failed_targets: dict[Hashable, bool] = {}


def ingest_replayable(
    data: Any,
    target: Hashable,
    ingest: Callable[[Replayable, int], None],
    checks_row_count: bool,
    replaces_rows: bool,
) -> None:
    """Calls `ingest` with all rows of `data` and their count, also if an earlier call has failed.

    Data without a length is a stream, which may be readable only once. `target` names the table.
    `checks_row_count` means that `ingest` refuses an exhausted source itself.
    """
    if not hasattr(data, "__arrow_c_stream__") or isinstance(data, Sized):
        table = convert_to_table(data)
        check_column_types(data, table.schema)
        open_stream = functools.partial(
            pa.RecordBatchReader.from_batches,
            table.schema,
            list(create_messages(table.to_reader())),
        )
        ingest(Replayable(open_stream, lambda: table.nbytes), table.num_rows)
    else:
        spool = None
        try:
            spool = get_spool(data)
            # The stream that was stored since the failure may have had another source.
            may_be_exhausted = target in _failed_targets and (
                replaces_rows or not _failed_targets[target]
            )
            if spool.row_count == 0 and may_be_exhausted and not checks_row_count:
                raise ValueError(
                    "data has no rows, and its source may be exhausted, because an ingest of "
                    "a stream into this table has failed: repeat that with the same reader or a "
                    "new source, or pass an empty table"
                )
            ingest(Replayable(spool.open_stream, spool.estimate_size_bytes), spool.row_count)
        except BaseException:
            if spool is None or spool.row_count:
                _failed_targets[target] = False
            raise
        if isinstance(data, pa.RecordBatchReader):
            _spools_by_reader[data] = None
        if spool.row_count and target in _failed_targets:
            _failed_targets[target] = True
