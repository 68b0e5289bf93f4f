"""A statement together with the Python values and objects that it names."""

import copy
import dataclasses
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Self

import duckdb

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.syntax import Syntax
from pagelayer.dbapi.tree import Reference
from pagelayer.tokens import Tokens, quote_identifier


@dataclasses.dataclass(frozen=True)
class Request:
    """Each parameter marker has a name or a number, so any part of `sql` is a request too."""

    sql: str
    values: Mapping[str, Any] = dataclasses.field(default_factory=dict)
    # What the local instance scans under these table names.
    objects: Mapping[str, Any] = dataclasses.field(default_factory=dict)
    # The table names that are files.
    file_paths: frozenset[tuple[str, ...]] = frozenset()

    def replace_sql(self, sql: str) -> Self:
        return dataclasses.replace(self, sql=sql)

    def include(self, *others: "Request") -> Self:
        """Adds what `others` name, for SQL that embeds theirs."""
        requests: list[Request] = [self, *others]
        return dataclasses.replace(
            self,
            values={name: value for item in requests for name, value in item.values.items()},
            objects={name: value for item in requests for name, value in item.objects.items()},
            file_paths=self.file_paths.union(*(other.file_paths for other in others)),
        )

    def list_parameter_names(self) -> list[str]:
        markers = Tokens(self.sql).list_parameters() if self.values else ()
        names = list(dict.fromkeys(name for _, name in markers))
        return sorted(names, key=int) if all(map(str.isdecimal, names)) else names

    def rename_parameters(self, markers: Mapping[str, str]) -> str:
        if not markers:
            return self.sql
        tokens = Tokens(self.sql)

        def get_separator(neighbor: bytes) -> str:
            """Without it, `LIMIT?` would become the identifier `LIMIT$1`."""
            return " " if neighbor.isalnum() or neighbor == b"_" or not neighbor.isascii() else ""

        replacements = []
        for (start, end), name in tokens.list_parameters():
            prefix = get_separator(tokens.source[start - 1 : start])
            suffix = get_separator(tokens.source[end : end + 1])
            replacements.append(((start, end), prefix + markers[name] + suffix))
        return tokens.replace_spans(replacements)

    def bind_by_position(self) -> tuple[str, list[Any]]:
        names = self.list_parameter_names()
        markers = {name: f"${index + 1}" for index, name in enumerate(names)}
        return self.rename_parameters(markers), [self.values[name] for name in names]


def copy_parameter(value: Any) -> Any:
    """Returns a value that later changes of `value` or of its items do not reach."""
    if isinstance(value, memoryview):
        return value.tobytes()
    if isinstance(value, dict):
        return {key: copy_parameter(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(copy_parameter, value))
    if isinstance(value, duckdb.Value):
        value = copy.copy(value)
        value.object = copy_parameter(value.object)
    elif isinstance(value, bytearray) or type(value).__module__.startswith("numpy"):
        value = copy.deepcopy(value)
    return value


def convert_parameters(statement: duckdb.Statement, parameters: Any) -> dict[str, Any]:
    if isinstance(parameters, Mapping):
        values = {str(name).lower(): value for name, value in parameters.items()}
    elif parameters is None or (
        isinstance(parameters, Iterable) and not isinstance(parameters, str)
    ):
        items = () if parameters is None else parameters
        values = {str(index + 1): value for index, value in enumerate(items)}
    else:
        raise duckdb.InvalidInputException(
            "Invalid Input Error: Prepared parameters can only be passed as a list or a dictionary"
        )
    names = {name.lower() for name in statement.named_parameters}
    if names != values.keys():
        raise duckdb.InvalidInputException(
            f"Invalid Input Error: Parameter argument/count mismatch: the statement has the "
            f"parameters {sorted(names)}, but values were given for {sorted(values)}"
        )
    return values


def create_request(statement: duckdb.Statement, parameters: Any) -> Request:
    request = Request(statement.query, convert_parameters(statement, parameters))
    markers = {name: f"${name}" for name in request.values}
    return request.replace_sql(request.rename_parameters(markers))


def get_token_range(reference: Reference) -> tuple[int, int]:
    if reference.token_range is None:
        raise create_unsupported_error(
            f"this form of statement cannot combine {'.'.join(reference.path)} with data that is "
            "elsewhere: write it as SELECT * FROM the table"
        )
    return reference.token_range


def get_alias(reference: Reference) -> str:
    """Returns the name that qualifies the columns of `reference`."""
    name = reference.path[-1]
    if not reference.is_function and len(reference.path) == 1 and "." in name:
        # DuckDB names a file's rows after its base name.
        name = name.rpartition("/")[2].partition(".")[0] or name
    return reference.alias or name


def replace_references(syntax: Syntax, sources: Sequence[tuple[Reference, str]]) -> str:
    """Returns the SQL with each reference replaced by its source. Every name stays the same."""
    tokens, replacements = syntax.tokens, []
    for reference, source in sources:
        alias = "" if reference.alias else f" AS {quote_identifier(get_alias(reference))}"
        replacements.append((tokens.get_span(*get_token_range(reference)), f" {source}{alias} "))
    for token_range in set(syntax.unnamed_items) if sources else ():
        name = duckdb.SQLExpression(tokens.get_text(*token_range)).get_name()
        end = tokens.get_span(*token_range)[1]
        replacements.append(((end, end), f" AS {quote_identifier(name)} "))
    return tokens.replace_spans(replacements)
