"""Sends local rows to the gateway, as a temporary table or as a bulk ingest."""

import contextlib
import dataclasses
from collections.abc import Callable, Sequence

import duckdb

from pagelayer.batches import open_replayable
from pagelayer.dbapi.equivalence import CAST_BARRIER
from pagelayer.dbapi.session import IngestMode, Phase, Session, Upload
from pagelayer.dbapi.syntax import Syntax
from pagelayer.dbapi.values import PLAIN_TYPES, format_casts, get_transfer_type
from pagelayer.tokens import quote_identifier

READ_BATCH_ROWS = 122_880


@dataclasses.dataclass
class Uploads:
    """The spooled rows of one statement."""

    files: contextlib.ExitStack
    # For a statement that is only described.
    are_empty: bool
    items: list[Upload] = dataclasses.field(default_factory=list)

    def add(
        self,
        relation: duckdb.DuckDBPyRelation,
        names: Sequence[str] | None = None,
        interrupt_source: Callable[[], None] | None = None,
    ) -> str:
        """Returns a query that gives the gateway the rows, names and types of `relation`.

        With `interrupt_source`, the relation may still be read when this returns.
        """
        names = names or [f"c{index}" for index in range(len(relation.columns))]
        rows, types = relation, list(map(get_transfer_type, relation.types))
        if types != list(map(str, relation.types)):
            rows = rows.filter(CAST_BARRIER)
        rows = rows.project(format_casts(names, types))
        stream = (rows.limit(0) if self.are_empty else rows).to_arrow_reader(READ_BATCH_ROWS)
        # An unfinished stream blocks the local connection, and a traceback would keep it.
        self.files.callback(stream.close)
        table_name = f"pagelayer_upload_{len(self.items)}"
        replayable = self.files.enter_context(open_replayable(stream, interrupt_source))
        self.items.append(Upload(table_name, *replayable))
        casts = format_casts(relation.columns, list(map(str, relation.types)))
        return f"SELECT {casts} FROM temp.main.{table_name}"


def can_ingest(session: Session, syntax: Syntax) -> bool:
    assert syntax.source is not None
    return (
        syntax.source[1] == len(syntax.tokens)
        and session.phase is Phase.AUTOCOMMIT
        and not session.has_state
        and len(syntax.target) <= 3
        # Unlike CREATE TABLE, an ingest would create a temporary table.
        and "temp" not in map(str.lower, syntax.target[:-1])
    )


def find_create_mode(
    session: Session, syntax: Syntax, relation: duckdb.DuckDBPyRelation
) -> IngestMode | None:
    """The mode of a bulk ingest that equals the statement, if that is a CREATE TABLE AS."""
    assert syntax.source is not None
    words = [syntax.tokens.get_word(index) for index in range(4)]
    plain_types = PLAIN_TYPES.values()
    if (
        not can_ingest(session, syntax)
        or syntax.source[0] != syntax.target_end + 1
        or syntax.target[0].lower() == "temp"
        or len({name.lower() for name in relation.columns}) < len(relation.columns)
        or any(item.id != "decimal" and str(item) not in plain_types for item in relation.types)
    ):
        return None
    if words == ["create", "or", "replace", "table"]:
        return "replace"
    return "create" if words[:2] == ["create", "table"] and words[2] != "if" else None


def find_append_columns(
    session: Session, syntax: Syntax, relation: duckdb.DuckDBPyRelation
) -> list[str] | None:
    """The target's column for each of `relation`, if a bulk ingest equals the statement."""
    tokens = syntax.tokens
    assert syntax.source is not None
    if (
        (syntax.verb, tokens.get_word(1)) != ("insert", "into")
        or not can_ingest(session, syntax)
        or any(get_transfer_type(item) != str(item) for item in relation.types)
    ):
        return None
    names = list_insert_columns(syntax, relation)
    names = names or session.describe_query(f"FROM {quote_identifier(*syntax.target)}").names
    is_unique = len({name.lower() for name in names}) == len(names)
    return names if is_unique and len(names) == len(relation.columns) else None


def list_insert_columns(syntax: Syntax, relation: duckdb.DuckDBPyRelation) -> list[str] | None:
    """Returns None if the INSERT of `relation` fills every column by position."""
    assert syntax.source is not None
    tokens, end = syntax.tokens, syntax.source[0]
    if (index := tokens.find_word(syntax.target_end, "(")) < end:
        return [tokens.read_name(position)[0][0] for position in range(index + 1, end - 1, 2)]
    is_by_name = (tokens.get_word(end - 2), tokens.get_word(end - 1)) == ("by", "name")
    return relation.columns if is_by_name else None
