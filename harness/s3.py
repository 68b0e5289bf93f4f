"""A SeaweedFS server on loopback, for backups to a real S3 implementation."""

import contextlib
import json
import secrets
import subprocess
from collections.abc import Iterator

from harness.membership import reserve_address
from harness.processes import ProcessGroup
from harness.tools import is_listening, wait_until

BUCKET_NAME = "backups"


@contextlib.contextmanager
def run_s3_server(weed_binary: str) -> Iterator[dict[str, str]]:
    """Creates `BUCKET_NAME`, and yields the environment variables that a client needs."""
    with contextlib.closing(ProcessGroup()) as group:
        secret_key = secrets.token_hex()
        credentials = [{"accessKey": "test", "secretKey": secret_key}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        config_path = group.directory / "s3.json"
        config_path.write_text(json.dumps({"identities": [identity]}))
        services = ["master", "volume", "filer", "s3"]
        flags = [f"{service}.port{suffix}" for service in services for suffix in ("", ".grpc")]
        ports = {flag: int(reserve_address().split(":")[1]) for flag in flags}
        command = [weed_binary, "server", "-ip=127.0.0.1", f"-dir={group.directory}", "-s3"]
        command += [f"-s3.config={config_path}", "-s3.port.iceberg=0", "-master.telemetry=false"]
        command += ["-master.volumeSizeLimitMB=1024", "-volume.max=100"]
        group.spawn_process("weed", command + [f"-{flag}={port}" for flag, port in ports.items()])
        wait_until(lambda: is_listening("127.0.0.1", ports["s3.port"]), "the S3 port is open")
        master_address = f"127.0.0.1:{ports['master.port']}.{ports['master.port.grpc']}"
        subprocess.run(
            [weed_binary, "shell", f"-master={master_address}"],
            input=f"s3.bucket.create -name {BUCKET_NAME}\n".encode(),
            capture_output=True,
            check=True,
            timeout=60,
        )
        yield {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports['s3.port']}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": secret_key,
        }
