"""Signals and lost replies at seeded points of a call."""

import contextlib
import signal
import socket
import socketserver
import sys
import threading
import time
from unittest import mock
from urllib.parse import urlsplit

from pagelayer.cancellation import WorkerCall

# The path part that stands for the gateway calls, which run on a worker thread.
WORKER = "worker thread"
WORKER_FILES = ("dbapi/session.py", "pagelayer/writer.py")


def raise_sigint_at(event_index, path_part):
    if path_part == WORKER:
        return raise_sigint_from_worker(event_index)
    return raise_sigint_on_main_thread(event_index, path_part)


@contextlib.contextmanager
def raise_sigint_from_worker(event_index):
    """Stops the worker at a call or return in `WORKER_FILES` until SIGINT has cancelled it."""
    run_call = WorkerCall.run

    def run_with_profiler(call):
        def count_event(frame, event, _):
            nonlocal event_index
            if event in ("call", "c_return") and frame.f_code.co_filename.endswith(WORKER_FILES):
                event_index -= 1
                if event_index == -1:
                    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
                    while not call.cancellation.is_requested:
                        time.sleep(0.002)

        sys.setprofile(count_event)
        try:
            run_call(call)
        finally:
            sys.setprofile(None)

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with mock.patch.object(WorkerCall, "run", run_with_profiler):
            yield
    finally:
        signal.signal(signal.SIGINT, previous_handler)


@contextlib.contextmanager
def raise_sigint_on_main_thread(event_index, path_part):
    """Raises SIGINT at a call or return, where CPython runs handlers, in the matching files."""

    def count_event(frame, event, _):
        nonlocal event_index
        if event in ("call", "c_return") and path_part in frame.f_code.co_filename:
            event_index -= 1
            if event_index < 0:
                sys.setprofile(None)
                signal.raise_signal(signal.SIGINT)

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    sys.setprofile(count_event)
    try:
        yield
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGINT, previous_handler)


class ReplyDroppingProxy(socketserver.ThreadingTCPServer):
    """Relays TCP to a gateway, and can close the connection in place of one reply."""

    daemon_threads = True

    def __init__(self, gateway_uri):
        super().__init__(("127.0.0.1", 0), None)
        self.uri = f"grpc://127.0.0.1:{self.server_address[1]}"
        self.dropped_count = 0
        self._gateway = urlsplit(gateway_uri)
        self._remaining_count = -1
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    @contextlib.contextmanager
    def drop_reply_at(self, reply_index):
        self._remaining_count = reply_index
        try:
            yield
        finally:
            self._remaining_count = -1

    def finish_request(self, client, _):
        with socket.create_connection((self._gateway.hostname, self._gateway.port)) as server:
            for stream in (client, server):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._relay_bytes, args=[client, server], daemon=True).start()
            self._relay_bytes(server, client, is_reply=True)

    def _relay_bytes(self, source, target, is_reply=False):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                # Shorter data holds only pings, settings and window updates.
                if is_reply and len(data) > 45:
                    self._remaining_count -= 1
                    if self._remaining_count == -1:
                        self.dropped_count += 1
                        break
                target.sendall(data)
        for stream in (source, target):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)
