"""One action of a program, and its text form."""

import dataclasses
import json

# Outlasts the age at which a seal restarts a query.
LONG_CONDITION = "(SELECT count(sleep_ms(1200))) = 0"


@dataclasses.dataclass(frozen=True)
class Step:
    # sql, query, nextval, partition, ingest, begin, commit, rollback, seal, kill_engine,
    # kill_gateway, or one of hold, release and abandon, which control a second transaction.
    # stage_loads, as the first step, selects a cluster that stages every load that it can.
    kind: str
    # For an ingest, the query that creates the batch.
    sql: str = ""
    # The target of an ingest, or the sequence of `nextval`.
    name: str = ""
    schema: str | None = None
    # An ADBC ingest mode, or an INSERT's first words, which then takes the rows as parameters.
    mode: str = "append"
    # Arrow types to which the batch's columns are cast.
    casts: dict[str, str] = dataclasses.field(default_factory=dict)
    batch_count: int = 1
    key: str | None = None
    # A held transaction is rolled back once a statement has waited this long.
    hold_seconds: float = 0
    crash_point: str | None = None
    # The statement is followed by one that outlasts this statement timeout.
    timeout_ms: int = 0
    # The statement's query has `LONG_CONDITION`, and a seal moves it to a second engine.
    is_long: bool = False
    # Whether to read the volatile columns from the gateway first, which applies their appends.
    observe: bool = False

    def format(self):
        defaults = dataclasses.asdict(Step(""))
        fields = dataclasses.asdict(self).items()
        return json.dumps({name: value for name, value in fields if value != defaults[name]})


def parse_program(text):
    return [Step(**json.loads(line)) for line in text.splitlines() if line.startswith("{")]


class DifferenceError(Exception):
    """Shrinking keeps the `category`."""

    def __init__(self, category, details):
        super().__init__(f"{category}: {details}")
        self.category = category
