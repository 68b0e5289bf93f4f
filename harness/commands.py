"""Runs the `pagelayer` command against a cluster."""

import json
import os
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from harness.tools import get_binary_path

# Without keys, the S3 client would ask the host's instance metadata service for them.
LOCAL_S3_DEFAULTS = {"AWS_METADATA_ENDPOINT": "http://127.0.0.1:9"}


class CommandError(Exception):
    """A `pagelayer` command exited with a nonzero status."""


def run_cli(
    config_path: str | Path,
    *arguments: object,
    check: bool = True,
    standard_input: str = "",
    timeout_seconds: float = 120,
    environment: Mapping[str, str] = os.environ,
) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [get_binary_path(), *map(str, arguments)],
        env={**LOCAL_S3_DEFAULTS, **environment, "PAGELAYER_CONFIG": str(config_path)},
        input=standard_input,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    if check and result.returncode != 0:
        raise CommandError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def run_cli_json(
    config_path: str | Path,
    *arguments: object,
    timeout_seconds: float = 120,
    environment: Mapping[str, str] = os.environ,
) -> Any:
    result = run_cli(
        config_path, *arguments, "--json", timeout_seconds=timeout_seconds, environment=environment
    )
    return json.loads(result.stdout)
