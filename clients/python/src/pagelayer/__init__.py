"""Long-lived DuckDB readers and retrying writers for a pagelayer cluster."""

from pagelayer.reader import Reader, SnapshotNotFoundError
from pagelayer.writer import OutcomeUnknownError, SessionLostError, Writer

__all__ = ["OutcomeUnknownError", "Reader", "SessionLostError", "SnapshotNotFoundError", "Writer"]
