"""A local cluster of separate processes, started with `pagelayer up`."""

import contextlib
import json
import shutil
import signal
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, Literal, Self

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import psutil

from harness import reaper
from harness.commands import CommandError, run_cli, run_cli_json
from harness.endpoints import Endpoints, Rows
from harness.processes import ProcessGroup
from harness.tools import get_binary_path, is_listening, send_get_request, wait_until

CRASH_POINT_VARIABLE = "PAGELAYER_CRASH_POINT_DIR"
START_TIMEOUT_SECONDS = 120


class Cluster(ProcessGroup):
    """Use it as a context manager: leaving it kills every process and deletes the directory.

    `arguments` are passed to `pagelayer up`. A keyword such as `seal_interval="1s"` becomes
    `--seal-interval=1s`.
    """

    def __init__(
        self, *arguments: str, environment: Mapping[str, str] | None = None, **options: object
    ) -> None:
        self.up_arguments = [
            *arguments,
            *(f"--{name.replace('_', '-')}={value}" for name, value in options.items()),
        ]
        super().__init__(environment)
        self.description: dict[str, Any] = {}
        # A handle includes the start time, so it never names a later process with the same id.
        self._handles: dict[str, psutil.Process] = {}
        self._restarted_names: set[str] = set()
        self.up_process: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # Life cycle

    def start(self) -> None:
        """Runs `pagelayer up` and waits for cluster.json. Reuses the data of an earlier run."""
        description_path = self.data_directory / "cluster.json"
        description_path.unlink(missing_ok=True)
        up_process = self.up_process = self.spawn_process(
            "up",
            [get_binary_path(), "up", "--data-dir", self.data_directory, *self.up_arguments],
            {CRASH_POINT_VARIABLE: str(self.directory / "crash-points")},
        )
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: description_path.exists() or up_process.poll() is not None,
                "`pagelayer up` is ready",
                START_TIMEOUT_SECONDS,
            )
        if not description_path.exists():
            raise CommandError(
                f"`pagelayer up` did not become ready (exit status {up_process.poll()})\n"
                + self.format_logs()
            )
        self.description = json.loads(description_path.read_text())
        self._handles = {
            entry["name"]: psutil.Process(entry["pid"]) for entry in self.description["processes"]
        }

    def stop(self) -> int:
        """Sends SIGTERM to `pagelayer up` and returns its exit status. Keeps the data."""
        assert self.up_process is not None
        self.up_process.terminate()
        return self.up_process.wait(START_TIMEOUT_SECONDS)

    # Clients

    @property
    def endpoints(self) -> Endpoints:
        return Endpoints.from_description(self.description)

    def get_writer_config(self) -> Path:
        return Path(self.description["config"]).with_name("writer.toml")

    def connect_writer(
        self, autocommit: bool = True, options: Mapping[str, str] | None = None
    ) -> flight_sql.Connection:
        """Connects with ADBC to the active gateway."""
        index = self.get_active_gateway_index()
        # The lease names a restarted gateway before the new process has opened its ports.
        uri = urllib.parse.urlsplit(self.endpoints.flight_uris[index])
        wait_until(lambda: is_listening(uri.hostname or "", uri.port or 0), f"{uri.netloc} is open")
        name = self.description["gateways"][index]["name"]
        if name in self._restarted_names:
            wait_until(lambda: not self._is_loading_tokens(name), f"{name} has loaded the tokens")
            self._restarted_names.discard(name)
        return self.endpoints.connect_writer(index, autocommit, options)

    def _is_loading_tokens(self, name: str) -> bool:
        try:
            self.get_metrics(name)
        except OSError as error:
            return isinstance(error, urllib.error.HTTPError) and error.code == 503
        return False

    def execute(self, *statements: str) -> Rows:
        """Runs each statement on the gateway, and returns the rows of the last."""
        rows: Rows = []
        with self.connect_writer() as connection, connection.cursor() as cursor:
            for statement in statements:
                cursor.execute(statement)
                rows = cursor.fetchall()
        return rows

    def ingest(
        self,
        table_name: str,
        data: Any,
        mode: Literal["create", "append", "replace", "create_append"] = "create_append",
    ) -> int:
        """Sends Arrow data with ADBC bulk ingest, and returns the row count."""
        with self.connect_writer() as connection, connection.cursor() as cursor:
            return cursor.adbc_ingest(table_name, data, mode=mode)

    def connect_reader(
        self, snapshot: int | str = "latest", mount_index: int = 0
    ) -> duckdb.DuckDBPyConnection:
        return self.endpoints.connect_reader(snapshot, mount_index)

    def query(self, statement: str, snapshot: int | str = "latest", mount_index: int = 0) -> Rows:
        """Runs `statement` in a new DuckDB connection through a mount."""
        with self.connect_reader(snapshot, mount_index) as connection:
            return connection.execute(statement).fetchall()

    # Commands

    def run_cli(
        self,
        *arguments: object,
        check: bool = True,
        standard_input: str = "",
        timeout_seconds: float = 120,
    ) -> subprocess.CompletedProcess[str]:
        """Runs `pagelayer` with administrator rights."""
        return run_cli(
            self.description["config"],
            *arguments,
            check=check,
            standard_input=standard_input,
            timeout_seconds=timeout_seconds,
            environment=self._environment,
        )

    def run_cli_until_crash(self, crash_point: str, *arguments: object) -> None:
        """Runs `pagelayer`, which must send itself SIGKILL at `crash_point`."""
        directory = self.arm_crash_point("command", crash_point, "kill").parent
        environment = {**self._environment, CRASH_POINT_VARIABLE: str(directory)}
        config_path = self.description["config"]
        result = run_cli(config_path, *arguments, check=False, environment=environment)
        if result.returncode != -signal.SIGKILL:
            raise CommandError(f"{arguments} did not reach {crash_point}: {result.stderr}")

    def run_cli_json(self, *arguments: object, timeout_seconds: float = 120) -> Any:
        return run_cli_json(
            self.description["config"],
            *arguments,
            timeout_seconds=timeout_seconds,
            environment=self._environment,
        )

    def seal(self) -> int:
        """Seals now, and returns the id of the published snapshot."""
        return int(self.run_cli_json("seal")["snapshot_id"])

    def get_status(self) -> dict[str, Any]:
        return dict(self.run_cli_json("status"))

    def list_snapshots(self) -> list[dict[str, Any]]:
        return list(self.run_cli_json("snapshot", "list"))

    def get_active_gateway(self) -> str:
        """Returns the name of the active gateway, once a running one holds the lease."""

        def find_running_gateway() -> str | None:
            name = self.get_status()["active_gateway"]
            return name if name and self.get_process_state(name) == "running" else None

        return wait_until(find_running_gateway, "a gateway is active")

    def get_active_gateway_index(self) -> int:
        names = [gateway["name"] for gateway in self.description["gateways"]]
        return names.index(self.get_active_gateway())

    # Processes

    def get_process_names(self, role: str | None = None) -> list[str]:
        processes = self.description["processes"]
        return [process["name"] for process in processes if role in (None, process["role"])]

    def get_process(self, name: str) -> dict[str, Any]:
        """Returns the entry of cluster.json, whose `pid` follows restarts."""
        return index_by_name(self.description["processes"])[name]

    def _get_handle(self, name: str) -> psutil.Process:
        """Raises `NoSuchProcess` once the process is gone, also if its id has been reused."""
        process_id = self.get_process(name)["pid"]
        if name not in self._handles or self._handles[name].pid != process_id:
            self._handles[name] = psutil.Process(process_id)
        if not self._handles[name].is_running():
            raise psutil.NoSuchProcess(process_id)
        return self._handles[name]

    def get_process_state(self, name: str) -> Literal["running", "paused", "exited"]:
        try:
            process = self._get_handle(name)
            status = process.status()
            # Other threads keep sockets and locks open after the main thread has become a zombie.
            if status == psutil.STATUS_ZOMBIE and process.num_threads() <= 1:
                return "exited"
        # psutil passes `FileNotFoundError` on if it reads /proc while the process is being reaped.
        except (psutil.NoSuchProcess, FileNotFoundError):
            return "exited"
        return "paused" if status == psutil.STATUS_STOPPED else "running"

    def wait_for_process_state(self, name: str, state: str) -> None:
        wait_until(lambda: self.get_process_state(name) == state, f"{name} is {state}", 60, 0.01)

    def wait_until_ready(self, name: str) -> None:
        """Waits until `/ready` of the process returns 200."""
        uri = urllib.parse.urljoin(self.get_process(name)["metrics_uri"], "/ready")

        def is_ready() -> bool:
            with contextlib.suppress(OSError):
                return send_get_request(uri)[0] == 200
            return False

        wait_until(is_ready, f"{name} is ready")

    def get_process_tree(self, name: str) -> list[psutil.Process]:
        """Returns the process and then its descendants, such as a gateway's engine."""
        try:
            process = self._get_handle(name)
            return [process, *process.children(recursive=True)]
        except (psutil.NoSuchProcess, FileNotFoundError):
            return []

    def signal_process(self, name: str, signal_number: int, descendants: bool = True) -> None:
        processes = self.get_process_tree(name)[: None if descendants else 1]
        reaper.send_signal([process.pid for process in processes], signal_number)

    def kill_process(self, name: str, descendants: bool = True) -> None:
        self.signal_process(name, signal.SIGKILL, descendants)
        self.wait_for_process_state(name, "exited")

    def terminate_process(self, name: str) -> None:
        self.signal_process(name, signal.SIGTERM, descendants=False)
        self.wait_for_process_state(name, "exited")

    def pause_process(self, name: str) -> None:
        """Waits for the stop: until one thread has taken the signal, the others serve requests."""
        self.signal_process(name, signal.SIGSTOP)
        wait_until(lambda: self.get_process_state(name) != "running", f"{name} stops", 60, 0.001)

    def resume_process(self, name: str) -> None:
        self.signal_process(name, signal.SIGCONT)

    def restart_process(self, name: str, environment: Mapping[str, str] | None = None) -> None:
        """Kills the process if it runs, and runs its command again. Does not wait for readiness."""
        self.kill_process(name)
        entry = self.get_process(name)
        variables = {
            CRASH_POINT_VARIABLE: str(self.create_crash_point_directory(name)),
            **(environment or {}),
        }
        entry["pid"] = self.spawn_process(name, entry["command"], variables).pid
        self._handles[name] = psutil.Process(entry["pid"])
        self._restarted_names.add(name)

    def wipe_process(self, name: str) -> None:
        """Kills the process and empties its data directory."""
        self.kill_process(name)
        directory = Path(self.get_process(name)["data_dir"])
        reaper.detach_mounts(directory)
        for path in directory.iterdir():
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()

    def create_crash_point_directory(self, name: str) -> Path:
        directory = self.directory / "crash-points" / name
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def arm_crash_point(self, name: str, crash_point: str, action: Literal["kill", "stop"]) -> Path:
        """Makes process `name` send itself SIGKILL or SIGSTOP when it next passes `crash_point`.

        The process deletes the returned file at that moment.
        """
        path = self.create_crash_point_directory(name) / f"{crash_point}.{action}"
        path.touch()
        return path

    def set_clock_offset(self, name: str, offset_seconds: float) -> None:
        """Shifts the wall clock of one process."""
        path = self.create_crash_point_directory(name) / "wall_clock_offset_seconds"
        path.with_suffix(".new").write_text(str(offset_seconds))
        path.with_suffix(".new").replace(path)

    # Observation

    def get_metrics(self, name: str) -> dict[str, float]:
        """Returns each Prometheus series of a process, keyed by `name{labels}`."""
        return fetch_metrics(self.get_process(name)["metrics_uri"], self.description["token"])

    def sum_metric(self, metric_name: str, *process_names: str) -> float:
        """Sums a metric over its labels and over the processes. An absent metric counts as 0."""
        return sum(
            value
            for process_name in process_names
            for series, value in self.get_metrics(process_name).items()
            if series.partition("{")[0] == metric_name
        )


def index_by_name(entries: list[dict[str, Any]]) -> dict[str, dict[str, Any]]:
    return {entry["name"]: entry for entry in entries}


def fetch_metrics(uri: str, token: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("authorization", f"Bearer {token}")]
    with opener.open(uri, timeout=30) as response:
        return dict(parse_metrics(response.read().decode()))


def parse_metrics(text: str) -> Iterator[tuple[str, float]]:
    for line in text.splitlines():
        if line and not line.startswith("#"):
            series, _, value = line.rpartition(" ")
            yield series, float(value)
