"""Each benchmark program runs to its end on a small input, and prints its figures."""

import os
import shlex
import shutil
import subprocess
import sys

import pytest

from bench.__main__ import PROGRAMS
from harness import REPOSITORY_ROOT

SMALL = "--jobs=4 --rows-per-second=2000 --history-seconds=2"
SHORT_STEP = "--sessions=2 --refreshes=40 --rates 40 --duration=0 --warm-up=0.1"
PANEL_DATA = "--jobs=4 --rows-per-second=200 --history-seconds=400 --directory={directory}"
SMALL_PANELS = f"{PANEL_DATA} --dashboards=12 --rates=5 --duration=1 --output={{directory}}/output"
# Commands that run in order, and a text in the last one's output.
CASES = [
    *(
        ([f"dashboards mixes {SMALL} {SHORT_STEP} --mix={mix} --clients {clients}"], "warm_p50_ms")
        for mix, clients in [("unique", "shared"), ("varied", "reader-baseline stock service")]
    ),
    (
        [
            f"dashboards ingest {PANEL_DATA} --duration=1",
            f"dashboards panels {SMALL_PANELS} --scanners=1 --checks=100 --check-stride=1",
            "dashboards merge {directory}/output --interval=1",
        ],
        "checked_count",
    ),
    ([f"dashboards panels {SMALL_PANELS} --system=local-file"], "slowest_refreshes"),
    (["dashboards demo --duration=1 --rows-per-second=30"], "0 differed"),
    (
        ["profile record {directory}/host.gz --duration=15", "profile report {directory}/host.gz"],
        "cpu.user",
    ),
    (["dashboards catalog --tables=3 --repeats=1"], "sqlalchemy_table"),
    (
        [
            f"faults disturbances {SMALL} --phases cold_scan --repetitions=1 --duration=1 "
            "--readers=1 --archive-gigabytes=0.01"
        ],
        "scan_count",
    ),
    (
        [f"faults failover kill-storage {SMALL} --count=1 --interval=4 --readers=0"],
        "max_gap_seconds",
    ),
    ([f"freight run {SMALL} --duration=3 --readers=1 --mounts=1"], "p50_baseline_ratio"),
    ([f"freight run {SMALL} --duration=3 --readers=1 --mounts=1 --service"], '"service"'),
    ([f"reads fan-out {SMALL} --mounts 2 --strategies peers --duration=24"], "reads_per_new_page"),
    (
        [
            "faults isolation open-update crash --jobs=4 --rows-per-second=2000 --readers=1 "
            "--undisturbed-seconds=1 --job-seconds=2 --recovery-seconds=1"
        ],
        '"error": null',
    ),
    (
        [
            "dashboards overload --rows=1000000 --cores=1 --duration=1 --refreshes=10 "
            "--cursors=2 --factors 2"
        ],
        "peak_memory_bytes",
    ),
    (["transfers loading --rows=2000 --repeats=1 --formats csv --connect"], "connect_seconds"),
    (
        [
            "reads partitions {directory} prepare --row-groups=1700",
            "reads partitions {directory} scan",
        ],
        "scan_seconds",
    ),
    (["reads results --rows=1000 --requests=10 --repeats=1"], "cached_ms"),
    (["reads scans --rows=200000 --cores 1 --queries one_column --repetitions=1"], "cold_ms"),
    (
        [f"reads seals {SMALL} --state-rows=9000 --seal-interval=1 --duration=4 --readers=1"],
        "received_mb_per_seal",
    ),
    (
        [
            f"faults soak {{directory}} {SMALL} --rounds=1 --interval=5 --readers=0 "
            "--start-delay=15 --panels-rate=1"
        ]
        * 2,
        '"round_count": 2',
    ),
    (["writes statements --rows=5"], "upsert_parameters"),
    (["transfers copies --mebibytes 1 --repeats=1"], "backup_restore"),
    (
        ["writes appends --jobs=4 --rows-per-second=2000 --duration=2 --state-rows=9000"],
        "large_writes",
    ),
]


def run_benchmark(*arguments):
    command = [sys.executable, "-m", "bench", *arguments]
    return subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)


def test_each_module_has_a_case():
    names = [command.split()[:2] for commands, _ in CASES for command in commands]
    assert {PROGRAMS[program][name].module for program, name in names} == {
        command.module for commands in PROGRAMS.values() for command in commands.values()
    }


def test_unknown_name_lists_the_programs():
    result = run_benchmark("absent")
    assert result.returncode == 2
    assert all(name in result.stderr for name in ["'absent'", *PROGRAMS])


@pytest.mark.parametrize(
    ("commands", "expected_text"),
    CASES,
    ids=["-".join(commands[0].split()[:2]) for commands, _ in CASES],
)
def test_program_prints_its_figures(commands, expected_text, tmp_path):
    if commands[0].startswith("reads scans") and (os.geteuid() != 0 or not shutil.which("tc")):
        pytest.skip("needs root and iproute2")
    for command in commands:
        result = run_benchmark(*(word.format(directory=tmp_path) for word in shlex.split(command)))
        assert result.returncode == 0, result.stdout + result.stderr
    assert expected_text in result.stdout
