"""A temporary directory and the processes that run in it, removed together."""

import os
import shutil
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness import reaper


class ProcessGroup:
    """The directory is created under `TMPDIR`."""

    def __init__(self, environment: Mapping[str, str] | None = None) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="pagelayer-")).resolve()
        self.data_directory = self.directory / "data"
        self._owner = uuid.uuid4().hex
        self._environment = {
            **os.environ,
            **(environment or {}),
            reaper.OWNER_VARIABLE: self._owner,
        }
        self._children: list[subprocess.Popen[bytes]] = []
        self._reaper = subprocess.Popen(
            [sys.executable, "-I", reaper.__file__, self._owner, self.directory],
            stdin=subprocess.PIPE,
            start_new_session=True,
        )

    def spawn_process(
        self, name: str, command: Sequence[object], environment: Mapping[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        """Starts a process that logs to logs/`name`.log and is killed with the group."""
        log_path = self.get_log_path(name)
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("ab") as log_file:
            process = subprocess.Popen(
                list(map(str, command)),
                env={**self._environment, **(environment or {})},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        self._children.append(process)
        return process

    def kill_all(self) -> None:
        """Sends SIGKILL to every process at once. Keeps the data and the dead mounts."""
        reaper.kill_processes(self._owner)
        while self._children:
            child = self._children.pop()
            child.kill()
            child.wait(30)

    def close(self) -> None:
        try:
            self.kill_all()
        finally:
            self._reaper.communicate()
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_log_path(self, name: str) -> Path:
        return self.data_directory / "logs" / f"{name}.log"

    def read_log(self, name: str) -> str:
        return self.get_log_path(name).read_text(errors="replace")

    def format_logs(self, line_count: int = 25) -> str:
        """Returns the last `line_count` lines of every process's log."""
        return "\n".join(
            f"--- {path.name} ---\n"
            + "\n".join(self.read_log(path.stem).splitlines()[-line_count:])
            for path in sorted((self.data_directory / "logs").glob("*.log"))
        )
