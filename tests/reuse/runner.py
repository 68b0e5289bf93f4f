"""Runs one seed: a cluster, a history of changes, and queries after each seal."""

import contextlib
import time
from collections import Counter, deque
from random import Random

from harness import Cluster, wait_until
from harness.query import QueryClient
from tests.conftest import DEFAULT_OPTIONS
from tests.query.support import create_client, get_error
from tests.reuse.changes import WEIGHTS, Changes
from tests.reuse.clients import SESSION_CLASSES, HttpSession
from tests.reuse.data import OFFSET_CHANGES, Data
from tests.reuse.queries import CLOCK, Generator
from tests.reuse.results import Reference, Result
from tests.reuse.short_queries import create_short_query

CLUSTER_ARGUMENTS = [
    "--gateway-arg=--vacuum-percent=0",
    "--gateway-arg=--engine-threads=1",
    "--gateway-arg=--max-partitions=4",
    "--query-arg=--engine-threads=1",
]
# HTTP takes the least CPU time.
PROTOCOL_WEIGHTS = [4, 1, 1]
METRICS = [
    "reuse_failures",
    "forwarded",
    "copied_partial_bytes",
    "short_scans",
    "short_scan_failures",
]
PANEL_COUNT = 24
PANEL_QUERIES_PER_SHORT_QUERY = 5
OPEN_SNAPSHOT_COUNT = 4
LIMITED_TABLES = ["main.events", "main.partitioned", "main.selected", "main.combined", "archive.*"]
DENIED_TABLES = ["carriers", "depots", "customers", "routes", "notes", "tariffs", "zones"]


class Run:
    def __init__(self, cluster, seed, large_row_group_count):
        self.cluster, self.random, self.data = cluster, Random(seed), Data(seed)
        self.counts, self.reasons, self.differences = Counter(), Counter(), []
        self.snapshot_ids, self.references, self.sessions = [], {}, {}
        self.data.import_database(cluster, self.random, large_row_group_count)
        self.changes = Changes(cluster, self.data, self.random, self.snapshot_ids)
        arguments = [f"--allow={pattern}" for pattern in LIMITED_TABLES]
        self.limited_token = create_client(cluster, "limited", *arguments).token
        self.service_count = len(cluster.description["query_services"])
        client = QueryClient(cluster, self.service_count - 1, self.limited_token)
        wait_until(lambda: not get_error(client, "SELECT 1"), "the last service knows the token")
        common = {"TimeZone": self.data.zone, "VARIABLE excluded": "1"}
        self.settings = [
            common,
            common | {"TimeZone": "UTC"},
            common | {"TimeZone": self.random.choice(OFFSET_CHANGES)[0]},
            common | {"search_path": "archive,main", "VARIABLE excluded": "2"},
            common | {"Calendar": self.random.choice(["japanese", "buddhist", "indian"])},
        ]
        self.generator = Generator(self.random, self.data, len(self.settings))
        self.panels = [self.generator.create_panel() for _ in range(PANEL_COUNT // 2)]
        self.panels += map(self.generator.vary_panel, list(self.panels))
        self.recent_requests = deque(maxlen=200)

    def close(self):
        for session in self.sessions.values():
            session.close()
        for reference in self.references.values():
            reference.connection.close()

    def apply_changes(self, names):
        for name in names:
            getattr(self.changes, name)()
            self.counts[name] += 1
        snapshot_id = self.cluster.seal()
        if snapshot_id not in self.references:
            self.snapshot_ids.append(snapshot_id)
            if len(self.references) == OPEN_SNAPSHOT_COUNT:
                self.references.pop(self.random.choice(list(self.references))).connection.close()
            self.references[snapshot_id] = Reference(self.cluster, snapshot_id)

    def replace_panels(self):
        del self.panels[:4]
        for _ in range(2):
            panel = self.generator.create_panel()
            self.panels += [panel, self.generator.vary_panel(panel)]

    def choose_request(self):
        """Returns a query and the index of its settings."""
        random = self.random
        if self.recent_requests and random.random() < 0.12:
            query, index = random.choice(self.recent_requests)
            return query, random.choice([index, index, random.randrange(len(self.settings))])
        if random.random() < 0.08:
            return self.generator.create_similar_query(), 0
        panel = random.choice(self.panels)
        self.recent_requests.append((self.generator.create_query(panel), panel.settings_index))
        return self.recent_requests[-1]

    def check_query(self, snapshot_id, is_short=False):
        if is_short:
            query, settings_index = create_short_query(self.generator), self.random.randrange(2)
        else:
            query, settings_index = self.choose_request()
        (session_class,) = self.random.choices(SESSION_CLASSES, PROTOCOL_WEIGHTS)
        if "Calendar" in self.settings[settings_index]:
            # The PostgreSQL port accepts only the Gregorian calendar.
            session_class = HttpSession
        token = self.limited_token if self.random.random() < 0.08 else None
        index = self.counts["queries"] % self.service_count
        key = (session_class, settings_index, token, index)
        if key not in self.sessions:
            self.sessions[key] = session_class(
                self.cluster, self.settings[settings_index], token, index
            )
        session, reference = self.sessions[key], self.references[snapshot_id]
        is_old = snapshot_id != self.snapshot_ids[-1]
        session.select_snapshot(snapshot_id if is_old else "latest")
        parameters, first_second = session.adapt_parameters(query.parameters), int(time.time())
        actual = session.run_query(query.sql, parameters)
        for second in range(first_second, int(time.time()) + 1):
            sql = query.sql.replace(CLOCK, f"to_timestamp({second})")
            expected = reference.run_query(session.translate_sql(sql), parameters, session.settings)
            is_denied = token and any(name in sql for name in DENIED_TABLES)
            # The refusal precedes an error of the execution, but not one of the binding.
            if is_denied and (not expected.error or "is limited to" in (actual.error or "")):
                expected = Result(error="token")
            difference = session.compare_results(reference, expected, actual, query.is_ordered)
            if not difference:
                break
        else:
            self.differences.append(
                f"query {self.counts['queries'] + 1}: {difference}\n"
                f"  {actual.execution}, {session_class.__name__}, snapshot "
                f"{snapshot_id}, {session.settings}, {parameters}\n  {query.sql}"
            )
        if is_short:
            self.counts["short_queries"] += 1
            return
        kind, _, reason = actual.execution.partition(": ")
        self.counts.update(["queries", kind, session_class.__name__])
        self.counts.update(old_snapshot=int(is_old), limited_token=int(bool(token)))
        if reason := reason or (not token and actual.error):
            self.reasons[reason[:160]] += 1

    def run_rounds(self, round_count, query_count, max_difference_count):
        random = self.random
        for round_index in range(round_count):
            names = random.choices(list(WEIGHTS), list(WEIGHTS.values()), k=random.randint(1, 4))
            if round_index == round_count // 4:
                names.append("change_stable_dimension")
            if round_index == round_count * 7 // 8:
                names.append("enable_vacuum")
            self.apply_changes(names if round_index else [])
            self.replace_panels()
            old_snapshot_id = random.choice(list(self.references))
            for index in range(query_count):
                snapshot_id = old_snapshot_id if random.random() < 0.1 else self.snapshot_ids[-1]
                self.check_query(snapshot_id)
                if index % PANEL_QUERIES_PER_SHORT_QUERY == 0:
                    self.check_query(snapshot_id, is_short=True)
                if len(self.differences) >= max_difference_count:
                    return


def run_seed(seed, round_count, query_count, max_difference_count=1):
    """Returns the counts of events, those of the reasons against reuse, and the differences."""
    arguments = [*CLUSTER_ARGUMENTS, f"--query-arg=--warm-up-time={50 * (seed % 2)}ms"]
    # Once costs are considered, a merge is chosen only for a large window.
    min_row_count, large_row_group_count = (20_000, 20) if seed % 7 == 0 else (0, 0)
    arguments.append(f"--query-arg=--reuse-min-rows={min_row_count}")
    if seed % 6 in (2, 3):
        mode = "forward" if seed % 2 else "fetch"
        arguments += ["--query-services=2", f"--query-arg=--sharing={mode}"]
    if seed % 5 == 0:
        arguments.append("--query-arg=--partial-cache-size=600KB")
    with (
        Cluster(
            *arguments, environment={"TOKIO_WORKER_THREADS": "2"}, **DEFAULT_OPTIONS
        ) as cluster,
        contextlib.closing(Run(cluster, seed, large_row_group_count)) as run,
    ):
        run.run_rounds(round_count, query_count, max_difference_count)
        names = [f"query-{index}" for index in range(run.service_count)]
        for metric in METRICS:
            run.counts[metric] = int(cluster.sum_metric(f"pagelayer_query_{metric}_total", *names))
        return run.counts, run.reasons, run.differences
