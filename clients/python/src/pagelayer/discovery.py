"""Finds a database's gateways from a configuration file, by asking the metadata nodes.

The frames are those of crates/rpc/src/frame.rs, and the encoding is postcard.
"""

import contextlib
import io
import ipaddress
import os
import socket
import ssl
import struct
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

import duckdb

PROTOCOL_VERSION = 1
DATABASE_HEADER = "pagelayer-database"
CALL_TIMEOUT_SECONDS = 3
DISCOVERY_TIMEOUT_SECONDS = 20
# The variant indexes of `MetadataError`.
NOT_LEADER, UNAVAILABLE = 0, 1


@dataclass(frozen=True)
class Gateway:
    flight_uri: str
    http_uri: str


@dataclass(frozen=True)
class ClusterConfig:
    cluster_id: str
    database: str
    token: str
    metadata_addresses: tuple[str, ...]
    ca_file: Path | None

    def __repr__(self) -> str:
        return f"ClusterConfig(database={self.database!r})"


def load_config(config_file: str | os.PathLike[str]) -> ClusterConfig:
    path = Path(config_file).expanduser().absolute()
    try:
        with path.open("rb") as file:
            config = tomllib.load(file)
        return ClusterConfig(
            config["cluster_id"],
            config["database"],
            config["token"],
            tuple(node["address"] for node in config["metadata_nodes"]),
            path.parent / config["tls"]["ca_file"] if "tls" in config else None,
        )
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise duckdb.IOException(
            f"IO Error: cannot read {path} as a pagelayer configuration file, such as writer.toml: "
            f"{type(error).__name__}: {error}"
        ) from error


def list_gateways(config: ClusterConfig) -> list[Gateway]:
    """Returns at least one gateway, the active one first."""
    deadline = time.monotonic() + DISCOVERY_TIMEOUT_SECONDS
    reasons: dict[str, str] = {}
    while time.monotonic() < deadline:
        if gateways := fetch_gateways(config, reasons):
            return gateways
        time.sleep(0.2)
    raise create_connection_error(f"found no gateway of database {config.database}: {reasons}")


def refresh_gateways(config: ClusterConfig, gateways: list[Gateway]) -> None:
    """Replaces the items of `gateways`, if the metadata nodes name any that are running."""
    with contextlib.suppress(duckdb.ConnectionException):
        if running_gateways := fetch_gateways(config, {}):
            gateways[:] = running_gateways


def fetch_gateways(config: ClusterConfig, reasons: dict[str, str]) -> list[Gateway]:
    """Asks each metadata node at most once. Adds the cause of each failure to `reasons`."""
    addresses = list(config.metadata_addresses)
    for address in addresses:
        try:
            reply = call_list_gateways(config, address)
        except (OSError, struct.error) as error:
            reasons[address] = str(error)
            continue
        if read_integer(reply) == 0:
            fields = [[read_text(reply) for _ in range(4)] for _ in range(read_integer(reply))]
            if fields:
                return [Gateway(flight_uri, http_uri) for _, _, flight_uri, http_uri in fields]
            reasons[address] = "no gateway is running"
        elif (variant := read_integer(reply)) in (NOT_LEADER, UNAVAILABLE):
            reasons[address] = "it is not the leader, or has no quorum"
            if variant == NOT_LEADER and read_integer(reply):
                addresses += {read_text(reply)} - set(addresses)
        else:
            raise create_connection_error(f"database {config.database} does not exist")
    return []


def create_connection_error(message: str) -> duckdb.Error:
    return duckdb.ConnectionException(f"Connection Error: {message}")


def is_loopback(host: str) -> bool:
    """Servers use TLS on every other address."""
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


def create_tls_context(config: ClusterConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=config.ca_file)
    # Python 3.13 would require extensions that the servers' own verifier does not.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def call_list_gateways(config: ClusterConfig, address: str) -> io.BytesIO:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    with contextlib.ExitStack() as stack:
        stream = stack.enter_context(
            socket.create_connection((host, int(port)), CALL_TIMEOUT_SECONDS)
        )
        if not is_loopback(host):
            if config.ca_file is None:
                raise create_connection_error(f"{address} is not on loopback: set tls.ca_file")
            context = create_tls_context(config)
            stream = stack.enter_context(context.wrap_socket(stream, server_hostname=host))
        replies = stack.enter_context(stream.makefile("rb"))

        def exchange_frames(header: bytes, body: bytes) -> tuple[io.BytesIO, io.BytesIO]:
            stream.sendall(struct.pack("<II", len(header), len(body)) + header + body)
            header_length, body_length = struct.unpack("<II", replies.read(8))
            return io.BytesIO(replies.read(header_length)), io.BytesIO(replies.read(body_length))

        header, _ = exchange_frames(
            encode_integer(PROTOCOL_VERSION),
            encode_text(config.cluster_id) + encode_text(config.token),
        )
        check_rpc_result(header, address)
        header, body = exchange_frames(
            encode_integer(0) + encode_text("metadata.list_gateways"), encode_text(config.database)
        )
        read_integer(header)
        check_rpc_result(header, address)
        return body


def check_rpc_result(header: io.BytesIO, address: str) -> None:
    """`header` is at an optional `RpcError`, whose first two variants are retryable."""
    if read_integer(header):
        if read_integer(header) < 2:
            raise ConnectionError("it is unavailable")
        raise create_connection_error(f"{address} refused the request: {read_text(header)}")


def encode_integer(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_integer(value >> 7)


def encode_text(text: str) -> bytes:
    return encode_integer(len(text.encode())) + text.encode()


def read_integer(stream: io.BytesIO) -> int:
    (byte,) = struct.unpack("B", stream.read(1))
    return int(byte) if byte < 0x80 else int(byte) & 0x7F | read_integer(stream) << 7


def read_text(stream: io.BytesIO) -> str:
    return stream.read(read_integer(stream)).decode()
