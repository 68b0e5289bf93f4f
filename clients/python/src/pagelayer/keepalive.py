"""Shortens the TCP keepalive of the ADBC driver's sockets, for which the driver has no option.

A gateway that loses power closes no connection, and Linux sends its first probe after two hours.
A long statement is unaffected, because the gateway's kernel answers the probes.
"""

import _socket
import contextlib
import os
import socket
import sys
import time
import urllib.parse

IDLE_SECONDS = 3
PROBE_INTERVAL_SECONDS = 1
# Applies to unanswered probes, and to unacknowledged data, during which no probe is sent.
TIMEOUT_MILLISECONDS = 15_000
# gRPC replaces a closed socket silently, so the search is repeated.
SEARCH_INTERVAL_SECONDS = 10


class Keepalive:
    """Covers this process's sockets to one gateway. Has no effect outside Linux."""

    def __init__(self, uri: str) -> None:
        self._addresses: set[tuple[object, ...]] = set()
        self._next_search_at = 0.0
        with contextlib.suppress(OSError, ValueError):
            parts = urllib.parse.urlsplit(uri)
            entries = socket.getaddrinfo(parts.hostname, parts.port, type=socket.SOCK_STREAM)
            self._addresses = {address[:2] for *_, address in entries}

    def configure_sockets(self) -> None:
        if sys.platform != "linux" or time.monotonic() < self._next_search_at:
            return
        self._next_search_at = time.monotonic() + SEARCH_INTERVAL_SECONDS
        with contextlib.suppress(OSError):
            for name in os.listdir("/proc/self/fd"):
                # It may be closed by now, or be no connected socket.
                with contextlib.suppress(OSError):
                    self._configure_socket(int(name))

    def _configure_socket(self, descriptor: int) -> None:
        # Closing a duplicate would release a file's POSIX locks, so the descriptor is borrowed.
        # With SOCK_NONBLOCK, and without gevent's patches, its blocking mode stays unchanged.
        socket_type = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
        borrowed = _socket.socket(type=socket_type, fileno=descriptor)
        try:
            if borrowed.getpeername()[:2] in self._addresses:
                for option, value in [
                    (socket.TCP_KEEPIDLE, IDLE_SECONDS),
                    (socket.TCP_KEEPINTVL, PROBE_INTERVAL_SECONDS),
                    (socket.TCP_USER_TIMEOUT, TIMEOUT_MILLISECONDS),
                ]:
                    borrowed.setsockopt(socket.IPPROTO_TCP, option, value)
        finally:
            borrowed.detach()
