"""Runs one benchmark: `python -m bench PROGRAM COMMAND [OPTION...]`. Each command has --help."""

import importlib
import signal
import sys
from typing import NamedTuple


class Command(NamedTuple):
    # Its `main` parses `sys.argv` and returns the exit status. If a module has several commands,
    # its first argument is the command.
    module: str
    summary: str


# tests/test_benchmark_programs.py runs each module.
PROGRAMS = {
    "freight": {
        "run": Command("freight.commands", "refreshes of recent windows while loads run"),
        "setup": Command("freight.commands", "creates the tables on a running cluster"),
        "host": Command("freight.commands", "one host's part of a run on a running cluster"),
        "merge": Command("freight.commands", "checks and summarizes the hosts' files"),
    },
    "dashboards": {
        "panels": Command("panels.commands", "BI dashboards with long windows"),
        "ingest": Command("panels.ingest", "the tables and writes of `panels`"),
        "merge": Command("panels.report", "pools the files of several hosts or runs of `panels`"),
        "demo": Command("panels.demo", "`panels` with and without reuse, side by side"),
        "mixes": Command("dashboards.commands", "short windows: latency and capacity, by client"),
        "catalog": Command("dashboards.catalog", "describing one of 4,000 tables"),
        "overload": Command("dashboards.overload", "a query service beyond its capacity"),
    },
    "reads": {
        "fan-out": Command("reads.fan_out", "storage reads for each new page with many mounts"),
        "partitions": Command("reads.partitions", "a table of 300,000 row groups"),
        "results": Command("reads.results", "large results and cached answers on each protocol"),
        "scans": Command("reads.scans", "cold and cached scans over a slow link"),
        "seals": Command("reads.seals", "bytes and time that each seal costs a dashboard host"),
    },
    "writes": {
        "appends": Command("writes.commands", "the ingest jobs, alone or beside long writes"),
        "upserts": Command("writes.commands", "upserts against embedded DuckDB"),
        "beside": Command("writes.commands", "upserts, loads and dbt on a running cluster"),
        "statements": Command("writes.statements", "small statements through each client"),
    },
    "transfers": {
        "copies": Command("transfers.copies", "import, export, backup, clone and restore"),
        "loading": Command("transfers.loading", "file loads against embedded DuckDB"),
    },
    "profile": {
        "record": Command("profile.record", "samples one host's CPU, disk, network and metrics"),
        "report": Command("profile.report", "averages those samples over hosts and a period"),
    },
    "faults": {
        "disturbances": Command("faults.disturbances", "refreshes beside storage faults and scans"),
        "failover": Command("faults.failover", "write gaps while processes fail"),
        "isolation": Command("faults.isolation", "the freight load beside one interfering job"),
        "soak": Command("faults.soak", "hours of load and faults, in parts on one data directory"),
    },
}


def format_commands() -> str:
    return "\n".join(
        f"  {f'{program} {name}':22}{command.summary}"
        for program, commands in PROGRAMS.items()
        for name, command in commands.items()
    )


def main() -> int | None:
    program, name, *_ = *sys.argv[1:3], "--help", "--help"
    commands = PROGRAMS.get(program, {})
    if name not in commands:
        if (name if commands else program) in ("-h", "--help"):
            print(__doc__, format_commands(), sep="\n")
            return 0
        heading = f"there is no benchmark {' '.join(sys.argv[1:3])!r}; the names are:"
        print(heading, format_commands(), sep="\n", file=sys.stderr)
        return 2
    module = commands[name].module
    word_count = 1 if sum(other.module == module for other in commands.values()) > 1 else 2
    sys.argv[: 1 + word_count] = [" ".join(["python -m bench", *sys.argv[1 : 1 + word_count]])]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        exit_status: int | None = importlib.import_module(f"bench.{module}").main()
    except KeyboardInterrupt:
        return 130
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
