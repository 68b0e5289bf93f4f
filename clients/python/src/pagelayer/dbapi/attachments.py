"""Keeps the statements that name a whole database from confusing it with the cluster's."""

import os
import re

import duckdb

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.request import Request
from pagelayer.dbapi.router import Router


def is_attach_needed(router: Router, request: Request) -> bool:
    """As in DuckDB, the name of the cluster's database is in use."""
    tokens = router.instance.analyze(request.sql).tokens
    start = tokens.skip_words(1, "or", "replace", "if", "not", "exists", "database")
    if tokens.get_word(index := tokens.find_word(start, "as")) == "as":
        name = tokens.read_name(index + 1)[0][0]
    else:
        # The options follow the path, which may itself end with a function's arguments.
        end = len(tokens)
        if tokens.get_word(end - 1) == ")":
            end = max(index for index in range(end - 1) if not tokens.items[index].depth)
        path = router.evaluate_constant(request, tokens.get_text(start, end))
        if path is None:
            path = router.evaluate_constant(request, tokens.get_text(start))
        # It may start with a type, as in sqlite:freight.db.
        base_name = os.path.basename(re.sub(r"^\w+:", "", str(path)))
        name = base_name.lstrip(".").partition(".")[0].partition("?")[0]
    if name.lower() != router.instance.gateway_database:
        return True
    if tokens.get_word(1) == "if":
        return False
    raise duckdb.BinderException(
        f'Binder Error: Failed to attach database: database with name "{name}" already exists: '
        "it is the cluster's, so attach the file AS another name"
    )


def check_detach(router: Router, request: Request) -> None:
    tokens = router.instance.analyze(request.sql).tokens
    name = tokens.read_name(len(tokens) - 1)[0][0]
    if name.lower() == router.instance.gateway_database:
        raise duckdb.BinderException(
            f'Binder Error: Cannot detach database "{name}" because it is the default database'
        )


def check_database_copy(router: Router, request: Request) -> str:
    """Returns the destination of COPY FROM DATABASE, which the local instance runs."""
    tokens = router.instance.analyze(request.sql).tokens
    names = [tokens.read_name(index)[0][0] for index in (3, 5)]
    for name in names:
        if name.lower() in (router.instance.gateway_database, "memory"):
            raise create_unsupported_error(
                f"COPY FROM DATABASE needs two attached databases, and {name} is not one: "
                "copy each table, or use `pagelayer import` or `pagelayer export`"
            )
    return names[1]
