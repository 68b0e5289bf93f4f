"""The docs' links resolve, and their examples run."""

import datetime
import os
import re
import shlex
import subprocess
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from markdown_it import MarkdownIt

from harness.tools import REPOSITORY_ROOT, get_binary_path, run_python

EXCLUDED_EXAMPLE = re.compile(r"(#|--) Not run in CI: \S")
EXCLUDED_PAGE = "CI does not run this page's examples"
# An example must reach only the test's own cluster, and must not change the host.
FORBIDDEN_TEXT = re.compile(r"\bsudo\b|\bpip install\b|\w://(?!127\.0\.0\.1:)")

MANUAL_PAGES = [REPOSITORY_ROOT / "README.md", *sorted(REPOSITORY_ROOT.glob("docs/**/*.md"))]
ALL_PAGES = [*MANUAL_PAGES, REPOSITORY_ROOT / "CHANGELOG.md", *REPOSITORY_ROOT.glob("journal/*.md")]


def parse_page(path):
    return MarkdownIt().enable("table").parse(path.read_text())


def list_anchors(path):
    """Returns the anchors that GitHub derives from the headings."""
    tokens = parse_page(path)
    return [
        re.sub(r"[^\w\- ]", "", tokens[index + 1].content.lower()).replace(" ", "-")
        for index, token in enumerate(tokens)
        if token.type == "heading_open"
    ]


def list_links(path):
    """Returns the target path and the anchor of each link into the repository."""
    children = [child for token in parse_page(path) for child in token.children or []]
    targets = [child.attrs["href"] for child in children if child.type == "link_open"]
    parts = [target.partition("#") for target in targets if "://" not in target]
    return [((path.parent / name).resolve() if name else path, anchor) for name, _, anchor in parts]


def list_examples(path):
    return [token for token in parse_page(path) if token.info in ("sh", "python", "sql")]


def list_runnable_examples(path):
    # tests/clients/test_migration_guide.py runs that page, with the tools that it needs.
    if EXCLUDED_PAGE in path.read_text() or path.name == "migration.md":
        return []
    return [token for token in list_examples(path) if not EXCLUDED_EXAMPLE.match(token.content)]


def test_links_and_anchors_resolve():
    broken_links = [
        f"{page}: {target}#{anchor}"
        for page in ALL_PAGES
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_to_every_page():
    readme, *pages = MANUAL_PAGES
    assert set(pages) - {target for target, _ in list_links(readme)} == set()


def test_journal_index_links_to_every_entry():
    index = REPOSITORY_ROOT / "journal/README.md"
    assert set(index.parent.glob("*.md")) - {target for target, _ in list_links(index)} == {index}


def test_bug_journal_agrees_with_its_index_and_the_known_issues():
    index = REPOSITORY_ROOT / "journal/bugs/README.md"
    entries = set(index.parent.glob("*.md")) - {index}
    assert entries - {target for target, _ in list_links(index)} == set()
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    for path in entries:
        text = path.read_text()
        known_issues = re.findall(r"(?m)^- Known issue: (.*)$", text)
        assert len(known_issues) == ("\n- Status: open\n" in text), path
        assert all(f"\n- {line}\n" in readme for line in known_issues), path


def test_source_files_refer_to_existing_pages():
    patterns = ["crates/**/*.rs", "bench/**/*.py", "tests/**/*.py", "deploy/**/*.*", "journal/*.md"]
    missing_pages = [
        f"{path}: {name}"
        for pattern in patterns
        for path in REPOSITORY_ROOT.glob(pattern)
        for name in re.findall(r"(?<![\w/])docs/[\w/-]+\.md", path.read_text())
        if not (REPOSITORY_ROOT / name).exists()
    ]
    assert missing_pages == []


def test_excluded_examples_have_valid_syntax_too():
    for page in MANUAL_PAGES:
        for example in list_examples(page):
            if example.info == "python":
                compile(example.content, page, "exec")
            elif example.info == "sh":
                subprocess.run(["bash", "-n", "-c", example.content], check=True)


class ExampleRunner:
    """Runs the examples of one page in order, in the working directory."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.reader_script = ""
        description = cluster.description
        day = datetime.date(2027, 1, 8)
        event_time = datetime.datetime(2027, 1, 8, 5)
        self.namespace = {
            "token": description["token"],
            "gateway_uris": [gateway["flight_uri"] for gateway in description["gateways"]],
            "frame": pa.table({"id": [1, 2], "event_time": [event_time] * 2, "day": [day] * 2}),
            "day": day,
        }
        self.environment = {
            "PATH": f"{get_binary_path().parent}{os.pathsep}{os.environ['PATH']}",
            "PAGELAYER_CONFIG": description["config"],
            "XDG_STATE_HOME": str(Path("state").absolute()),
            "no_proxy": "*",
            "TOKEN": description["token"],
            "HTTP_URI": description["gateways"][0]["http_uri"],
            "QUERY_URI": description["query_services"][0]["http_uri"],
            "FLIGHT_URI": description["gateways"][0]["flight_uri"],
        }
        self.replacements = {
            # The harness has run this command already.
            "target/release/pagelayer up --data-dir data &": f"ln -s {cluster.data_directory} data",
            "target/release/pagelayer": str(get_binary_path()),
            "/mnt/pagelayer": description["mounts"][0],
            '"writer.toml"': repr(str(cluster.get_writer_config())),
            "/backups": str(Path("backups").absolute()),
            "https://freight.example.com:7423": self.environment["HTTP_URI"],
            '["grpc+tls://gateway-0:7422", "grpc+tls://gateway-1:7422"]': "gateway_uris",
            'ca_file="ca.pem"': "ca_file=None",
            "'TOKEN'": f"'{description['token']}'",
        }

    def create_files(self):
        frame = self.namespace["frame"]
        Path("exports").mkdir()
        Path("backups").mkdir()
        self.cluster.run_cli("init", "--output-dir", "config", "--server-hosts", "node-0")
        pyarrow.parquet.write_table(frame, "exports/events.parquet")
        pyarrow.csv.write_csv(frame, "today.csv")

    def create_tables(self, page):
        self.cluster.ingest("events", self.namespace["frame"])
        self.cluster.execute(
            "CREATE TABLE shipments (id BIGINT PRIMARY KEY, status VARCHAR, weight DOUBLE)"
        )
        snapshot_id = self.cluster.seal()
        if not re.search(r"^pagelayer snapshot tag \S+ month-end", page.read_text(), re.MULTILINE):
            self.cluster.run_cli("snapshot", "tag", snapshot_id, "month-end")
        self.replacements["refresh(1234)"] = f"refresh({snapshot_id})"
        for time in ["2027-01-08T06:00:00Z", "2027-01-08T06:00:10Z"]:
            self.replacements[time] = datetime.datetime.now(datetime.UTC).isoformat()

    def run_example(self, language, source, location):
        pattern = "|".join(map(re.escape, self.replacements))
        source = re.sub(pattern, lambda match: self.replacements[match[0]], source)
        assert not FORBIDDEN_TEXT.search(source), f"{location} needs a `Not run in CI:` comment"
        if language == "python":
            exec(compile(source, location, "exec"), self.namespace)
        elif language == "sh":
            directory = shlex.quote(str(REPOSITORY_ROOT))
            dry_run = f'make() {{ command make --dry-run --directory {directory} "$@"; }}\n'
            command = ["bash", "-euo", "pipefail", "-c", dry_run + source]
            subprocess.run(command, stdin=subprocess.DEVNULL, check=True)
        elif "ATTACH" in source:
            self.reader_script += source
            run_python(READER_PROGRAM, self.reader_script, duckdb_version="2.0.0-httpfs")
        else:
            self.cluster.run_cli("sql", "-", standard_input=source)

    def close_connections(self):
        for value in self.namespace.values():
            if isinstance(value, duckdb.DuckDBPyConnection):
                value.close()
        self.namespace.clear()


READER_PROGRAM = """
import duckdb, pathlib, sys
[extension] = pathlib.Path(duckdb.__file__).parent.parent.rglob("httpfs.duckdb_extension")
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute(f"LOAD '{extension}'; {sys.argv[1]}").fetchall()
"""


@pytest.mark.parametrize(
    "page", list(filter(list_runnable_examples, MANUAL_PAGES)), ids=lambda page: page.stem
)
def test_examples_run(page, start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    runner = ExampleRunner(start_cluster(seal_interval="1s"))
    for name, value in runner.environment.items():
        monkeypatch.setenv(name, value)
    runner.create_files()
    runner.create_tables(page)
    try:
        for example in list_runnable_examples(page):
            runner.run_example(example.info, example.content, f"{page}:{example.map[0] + 1}")
    finally:
        runner.close_connections()


def test_undo_recipe_keeps_later_writes(start_cluster):
    cluster = start_cluster()
    cluster.execute(
        "CREATE TABLE shipments (id BIGINT PRIMARY KEY, status VARCHAR);"
        "INSERT INTO shipments SELECT range, 'good' FROM range(6)"
    )
    before_id = cluster.seal()
    cluster.execute("UPDATE shipments SET status = NULL WHERE id < 3")
    cluster.execute("DELETE FROM shipments WHERE id IN (3, 4)")
    after_id = cluster.seal()
    cluster.execute("INSERT OR REPLACE INTO shipments SELECT unnest([1, 4, 6]), 'later'")
    cluster.execute("DELETE FROM shipments WHERE id = 2")
    for name, snapshot_id in {"before_mistake": before_id, "after_mistake": after_id}.items():
        cluster.run_cli("table", "restore", "shipments", "--from", snapshot_id, "--as", name)
    examples = list_examples(REPOSITORY_ROOT / "docs/operations/backup.md")
    [script] = [example.content for example in examples if example.info == "sql"]
    cluster.run_cli("sql", "-", standard_input=script)

    path = f"{cluster.description['mounts'][0]}/freight/snapshots/{cluster.seal()}/freight.duckdb"
    with duckdb.connect(path, read_only=True) as connection:
        statuses = dict(connection.execute("FROM shipments").fetchall())
    assert statuses == {0: "good", 1: "later", 3: "good", 4: "later", 5: "good", 6: "later"}
