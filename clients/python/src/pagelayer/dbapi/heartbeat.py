"""Keeps a transaction from counting as idle while its statement works in the local instance."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

# A gateway's --transaction-idle-timeout must be longer than twice this.
INTERVAL_SECONDS = 0.5


class Heartbeat:
    def __init__(
        self, lock: "threading.RLock", is_open: Callable[[], bool], send: Callable[[], None]
    ) -> None:
        """Each call to the gateway holds `lock`, and so do `is_open` and `send`."""
        self._lock, self._is_open, self._send = lock, is_open, send
        self._statements: set[object] = set()
        self._is_running = False

    def start(self) -> None:
        """Call it under the lock when a transaction opens. The thread ends with the last one."""
        if not self._is_running:
            # Python 3.12 starts no thread in an `atexit` handler.
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._send_heartbeats, name=__name__, daemon=True).start()
                self._is_running = True

    @contextlib.contextmanager
    def cover_statement(self) -> Iterator[None]:
        statement = object()
        try:
            self._statements.add(statement)
            yield
        finally:
            self._statements.discard(statement)

    def _send_heartbeats(self) -> None:
        while True:
            earlier_statements = self._statements.copy()
            time.sleep(INTERVAL_SECONDS)
            if not self._lock.acquire(blocking=False):
                continue
            try:
                self._is_running = False
                if not self._is_open():
                    return
                if earlier_statements & self._statements.copy():
                    self._send()
                self._is_running = True
            finally:
                self._lock.release()
