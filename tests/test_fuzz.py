"""Mutated SQL, files and requests end no process of a cluster.

`PAGELAYER_FUZZ_CASES` sets the number of cases of each test.
"""

import contextlib
import http.client
import os
import random
import re
from urllib.parse import urlsplit

import psutil
import pytest

from harness import wait_until
from tests.fuzz.inputs import mutate_sequence
from tests.fuzz.runner import PROTOCOL_CASES, REWRITER_CASES, Outage, start_target

CASE_COUNT = int(os.environ.get("PAGELAYER_FUZZ_CASES", "300"))
STATEMENTS = [
    "INSERT INTO events (id, note) VALUES (1, 'a;b'), (2, $tag$é$tag$) RETURNING *",
    "INSERT INTO events BY NAME SELECT 1 AS id /* comment */ -- comment\n",
    "WITH doomed AS (SELECT 1 AS id) DELETE FROM main.events USING doomed WHERE doomed.id = 3",
    "UPDATE \"events\" AS e SET note = 'x' FROM totals WHERE e.id = totals.id",
    "INSERT INTO totals VALUES (1, 2) ON CONFLICT DO UPDATE SET total = excluded.total",
    "MERGE INTO events USING totals ON events.id = totals.id WHEN MATCHED THEN DELETE",
    "ALTER TABLE events ADD COLUMN IF NOT EXISTS extra INT DEFAULT 0",
    "CREATE OR REPLACE TEMP VIEW recent AS FROM freight.main.events LIMIT 1",
    "EXPLAIN (ANALYZE, FORMAT json) SELECT count(*) FROM events",
    "BEGIN; TRUNCATE events; COMMENT ON TABLE events IS 'c'; COMMIT",
]
FILES = [
    ("csv", 'id,day,amount\r\n1,2027-01-08,"1,234.5"\r\n2,,"(7)"\r\n'.encode("utf-8-sig")),
    ("csv", "sep=;\nTitle\n\nid;day;amount\n1;08.01.2027;1.234,5\n".encode("utf-16")),
    ("csv", "id\tday\tamount\n1\tJan 8, 2027\t\u22121e3\n".encode()),
    ("json", b'{"id": 1, "day": "2027-01-08", "amount": 1.5}\n{"id": 2, "day": null}\n'),
]


def send_cases(cluster, cases):
    """Returns the set of HTTP statuses."""
    gateway_name = cluster.get_active_gateway()
    uri = cluster.description["gateways"][cluster.get_active_gateway_index()]["http_uri"]
    headers = {"authorization": f"Bearer {cluster.description['token']}"}
    statuses = set()
    for path, body in cases:
        connection = http.client.HTTPConnection(urlsplit(uri).netloc, timeout=60)
        connection.request("POST", path, body, headers)
        response = connection.getresponse()
        assert response.status < 500, (body, response.read())
        statuses.add(response.status)
        connection.close()
    assert "panicked" not in cluster.read_log(gateway_name)
    assert "the term has ended" not in cluster.read_log(gateway_name)
    return statuses


def test_mutated_statements_are_run_or_refused(cluster):
    cluster.execute(
        "CREATE TABLE events (id INT, note TEXT)",
        "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
    )
    cluster.run_cli("table", "partition", "events")
    generator = random.Random(0)
    token_lists = [re.findall(r"\w+ ?|\W", statement) for statement in STATEMENTS]
    mutations = (
        mutate_sequence(generator, *generator.choices(token_lists, k=2)) for _ in range(CASE_COUNT)
    )
    cases = (("/v1/sql", "".join(tokens).encode()) for tokens in mutations)
    assert send_cases(cluster, cases) >= {200, 400}


def test_mutated_files_are_loaded_or_refused(cluster):
    cluster.execute("CREATE TABLE payments (id INT, day DATE, amount DOUBLE)")
    generator = random.Random(0)

    def create_case():
        file_format, contents = generator.choice(FILES)
        target = generator.choice(["table=payments", "table=inferred&mode=replace"])
        donor = generator.choice([contents, bytes(range(256))])
        body = bytes(mutate_sequence(generator, contents, donor))
        return f"/v1/load?{target}&format={file_format}", body

    assert send_cases(cluster, (create_case() for _ in range(CASE_COUNT // 10))) >= {200, 400}


@pytest.mark.parametrize("cases", [PROTOCOL_CASES, REWRITER_CASES], ids=["protocols", "rewriters"])
def test_generated_requests_end_no_process(cases):
    with start_target() as target:
        target.run_cases(0, CASE_COUNT, list(cases))
    outcomes = {(name, outcome) for name in cases for outcome in ["accepted", "refused"]}
    assert set(target.outcome_counts) == outcomes


@pytest.mark.parametrize("role", ["gateway", "query"])
def test_fuzzer_detects_the_exit_of_an_engine(role):
    with start_target() as target:
        name = target.cluster.get_active_gateway() if role == "gateway" else "query-0"
        for engine in target.cluster.get_process_tree(name)[1:]:
            with contextlib.suppress(psutil.NoSuchProcess):
                engine.kill()
        with pytest.raises(Outage, match=name):
            wait_until(target.check_processes, "the exit is logged")
