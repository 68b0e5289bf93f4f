"""Runs cases on a cluster, and detects the exit of any of its processes."""

import collections
import contextlib
import math
import random
import re
import time

import psutil

from harness import Cluster, CommandError
from harness.query import QueryClient
from tests.fuzz import flight_cases, http_cases, postgres_cases, rewriter_cases

PROTOCOL_CASES = {
    "flight_headers": flight_cases.send_headers,
    "flight_messages": flight_cases.send_mutated_message,
    "flight_statements": flight_cases.send_statements,
    "flight_uploads": flight_cases.send_upload,
    "http_headers": http_cases.send_headers,
    "http_parameters": http_cases.send_parameters,
    "http_statements": http_cases.send_statements,
    "postgres_messages": postgres_cases.send_mutated_messages,
    "postgres_parameters": postgres_cases.send_parameters,
    "postgres_startup": postgres_cases.send_startup_options,
    "postgres_statements": postgres_cases.send_statements,
}
REWRITER_CASES = {
    "http_long_values": rewriter_cases.send_long_http_value,
    "postgres_long_values": rewriter_cases.send_long_postgres_value,
    "postgres_rewriters": rewriter_cases.send_rewritten_query,
}
CASES = PROTOCOL_CASES | REWRITER_CASES
CASES_PER_SEAL = 250
CASES_PER_CLUSTER = 2000
CLUSTER_ARGUMENTS = [
    "--seal-interval=1h",
    "--publication-delay=50ms",
    "--gateway-arg=--engine-memory-limit=1GiB",
    "--gateway-arg=--engine-threads=2",
    "--query-arg=--memory-limit=2GiB",
    "--query-arg=--engine-threads=2",
]
# How logs and replies report a panic or the exit of an engine.
EXIT_PATTERN = re.compile(
    r"panicked|overflowed its stack|the term has ended|an engine has ended|the engine exited"
    r"|its reader stopped|the engine of a long query failed"
)


class Outage(Exception):
    """A process has exited, or a request has timed out."""


class Case:
    """The arguments of a case function, which returns whether its last request was accepted."""

    def __init__(self, cluster, generator):
        self.generator = generator
        self.description = cluster.description
        self.service = cluster.description["query_services"][0]
        # Without a failover, one gateway stays a standby, which forwards its requests.
        self.server = generator.choice([*cluster.description["gateways"], *[self.service] * 2])
        self.token = cluster.description["token"]
        self.requests = []

    def record_request(self, *parts):
        self.requests.append(parts)

    def check_error(self, message):
        if EXIT_PATTERN.search(message):
            raise Outage(message[:500])


class Target:
    def __init__(self, cluster):
        self.cluster = cluster
        self.outcome_counts = collections.Counter()
        self.log_offsets = dict.fromkeys(cluster.get_process_names(), 0)
        self.processes = []
        cluster.execute("CREATE TABLE events AS SELECT range AS id, 'a' AS note FROM range(10)")
        self.seal_snapshot()

    def seal_snapshot(self):
        """Also lists the processes that must live until the next seal."""
        cluster = self.cluster
        cluster.execute("INSERT INTO events VALUES (10, 'b')")
        snapshot_id = cluster.seal()
        QueryClient(cluster).send("SELECT random()")
        self.processes = []
        for name in cluster.get_process_names():
            if not (tree := cluster.get_process_tree(name)):
                raise Outage(f"{name} has exited")
            # These roles end engines that they no longer need, and report every other exit.
            has_engines = cluster.get_process(name)["role"] in ("gateway", "query")
            self.processes += [(name, process) for process in tree[: 1 if has_engines else None]]
        # No snapshot replaces the latest one before the next seal, so its engine must stay.
        self.processes += [
            ("query-0", engine)
            for engine in cluster.get_process_tree("query-0")[1:]
            if has_open_snapshot(engine, snapshot_id)
        ]

    def check_processes(self):
        problems = [
            f"process {process.pid} of {name} has exited"
            for name, process in self.processes
            if has_exited(process)
        ]
        for name, offset in self.log_offsets.items():
            with self.cluster.get_log_path(name).open("rb") as log:
                log.seek(offset)
                text = log.read().decode(errors="replace")
                self.log_offsets[name] = log.tell()
            if match := EXIT_PATTERN.search(text):
                problems.append(f"{name} logged: {text[match.start() :][:500]!r}")
        if problems:
            raise Outage("\n".join(problems))

    def run_cases(self, seed, case_count, case_names, deadline=math.inf):
        # A process can exit after its reply, so a report also has the previous case.
        recent_requests = collections.deque(maxlen=2)
        for index in range(case_count):
            name = case_names[index % len(case_names)]
            case = Case(self.cluster, random.Random(f"{seed}/{index}"))
            recent_requests.append(case.requests)
            is_last = index == case_count - 1 or time.monotonic() > deadline
            try:
                try:
                    is_accepted = CASES[name](case)
                    self.outcome_counts[name, "accepted" if is_accepted else "refused"] += 1
                    if is_last or (index + 1) % CASES_PER_SEAL == 0:
                        self.check_processes()
                        self.seal_snapshot()
                finally:
                    self.check_processes()
            except (Outage, TimeoutError, CommandError) as error:
                requests = "\nthen\n".join(
                    "\n".join(map(format_briefly, requests)) for requests in recent_requests
                )
                raise Outage(f"seed {seed}, case {index} ({name}): {error}\n{requests}") from error
            if is_last:
                return


def format_briefly(value):
    def abbreviate_run(match):
        return f"<{match[1]} x {len(match[0]) // len(match[1])}>"

    return re.sub(r"(.{1,12}?)\1{9,}", abbreviate_run, repr(value))[:1500]


def has_open_snapshot(process, snapshot_id):
    try:
        paths = [file.path for file in process.open_files()]
    except psutil.NoSuchProcess:
        return False
    return any(re.search(f"/snapshots/{snapshot_id}[/~]", path) for path in paths)


def has_exited(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@contextlib.contextmanager
def start_target():
    with Cluster(*CLUSTER_ARGUMENTS) as cluster:
        yield Target(cluster)


def run_seeds(first_seed, seconds, case_names):
    """Runs each seed on a new cluster, and returns the count of each outcome."""
    deadline, counts, seed = time.monotonic() + seconds, collections.Counter(), first_seed
    while time.monotonic() < deadline:
        with start_target() as target:
            try:
                target.run_cases(seed, CASES_PER_CLUSTER, case_names, deadline)
            except Outage as outage:
                print(f"OUTAGE {outage}\n", flush=True)
                counts["outages", ""] += 1
            counts += target.outcome_counts
        seed += 1
    return counts
