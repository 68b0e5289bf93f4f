"""Keeps signal handlers out of the calls to a gateway.

Python runs a handler on the main thread between any two steps, and there ADBC consumes SIGINT
without raising KeyboardInterrupt. So the main thread's calls run on a worker thread while it waits.
If a handler raises, the call is cancelled, and the exception continues once the call has ended.
"""

import contextlib
import contextvars
import functools
import os
import queue
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Concatenate, Generic, ParamSpec, Protocol, TypeVar

from pagelayer.forks import check_not_forked

# A signal does not end a wait if another thread receives it, or if its handler has SA_RESTART.
POLL_INTERVAL_SECONDS = 0.05

Value = TypeVar("Value")
Parameters = ParamSpec("Parameters")


class CallCancelledError(Exception):
    """The call has stopped because its `Cancellation` was requested."""


class Cancellation:
    def __init__(self) -> None:
        self.is_requested = False
        # Keeps a callback from running after its `register` has ended.
        self._lock = threading.RLock()
        self._callbacks: list[Callable[[], None]] = []

    def request(self) -> None:
        self.is_requested = True
        with self._lock:
            for callback in self._callbacks:
                callback()

    def check(self) -> None:
        if self.is_requested:
            raise CallCancelledError

    @contextlib.contextmanager
    def register(self, callback: Callable[[], None]) -> Iterator[None]:
        with self._lock:
            self._callbacks.append(callback)
        try:
            yield
        finally:
            with self._lock:
                self._callbacks.remove(callback)


_cancellation = contextvars.ContextVar[Cancellation | None]("cancellation", default=None)


def get_cancellation() -> Cancellation:
    """Returns that of the running call. Outside a call, nothing requests the result."""
    return _cancellation.get() or Cancellation()


def run_with_cancellation(function: Callable[[], Value], cancellation: Cancellation) -> Value:
    token = _cancellation.set(cancellation)
    try:
        return function()
    finally:
        _cancellation.reset(token)


class WorkerCall(Generic[Value]):
    """It uses only native locks, because a handler can raise inside those written in Python."""

    value: Value

    def __init__(self, function: Callable[[], Value]) -> None:
        self.cancellation = Cancellation()
        self.errors: list[BaseException] = []
        self._function, self._context = function, contextvars.copy_context()
        # Taken by the worker when it starts the call, or by `cancel` before that.
        self._claim = threading.Lock()
        self._completion = threading.Lock()
        self._completion.acquire()
        self._is_complete = False

    def run(self) -> None:
        if self._claim.acquire(blocking=False):
            try:
                self.value = self._context.run(
                    run_with_cancellation, self._function, self.cancellation
                )
            except BaseException as error:
                self.errors.append(error)

    def complete(self) -> None:
        self._is_complete = True
        self._completion.release()

    def wait(self) -> None:
        while not self._is_complete:
            self._completion.acquire(timeout=POLL_INTERVAL_SECONDS)

    def cancel(self) -> None:
        """Waits for the end. The driver ignores a request that precedes its call, so it repeats."""
        if not self._claim.acquire(blocking=False):
            while not self._is_complete:
                self.cancellation.request()
                self._completion.acquire(timeout=POLL_INTERVAL_SECONDS)


# The queue of each worker that has no call.
_idle_workers: list[queue.SimpleQueue[WorkerCall[object]]] = []
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle_workers.clear)


def run_worker(calls: queue.SimpleQueue[WorkerCall[object]]) -> None:
    while True:
        call = calls.get()
        call.run()
        _idle_workers.append(calls)
        call.complete()
        del call


def run_without_signals(function: Callable[[], Value]) -> Value:
    """A second exception of a handler ends the wait, and `function` then finishes by itself."""
    # No other thread runs while the interpreter finalizes.
    if threading.current_thread() is not threading.main_thread() or sys.is_finalizing():
        return run_with_cancellation(function, get_cancellation())
    try:
        calls = _idle_workers.pop()
    except IndexError:
        calls = queue.SimpleQueue()
        try:
            threading.Thread(target=run_worker, args=[calls], name=__name__, daemon=True).start()
        except RuntimeError as error:
            # Python 3.12 starts no thread in an `atexit` handler.
            if "shutdown" not in str(error):
                raise
            return function()
    call = WorkerCall(function)
    try:
        calls.put(call)  # type: ignore[arg-type]
        call.wait()
    except BaseException:
        call.cancel()
        raise
    if call.errors:
        raise call.errors.pop()
    return call.value


def run_with_preemption(
    lock: "threading.RLock", interrupt_holder: Callable[[], None], function: Callable[[], None]
) -> None:
    """Calls `function` under `lock`, and `interrupt_holder` while another thread holds that."""
    try:
        while not lock.acquire(timeout=POLL_INTERVAL_SECONDS):
            get_cancellation().check()
            interrupt_holder()
        function()
    finally:
        # A signal handler can raise before or after the acquisition.
        with contextlib.suppress(RuntimeError):
            lock.release()


class Lockable(Protocol):
    _lock: "threading.RLock"


Owner = TypeVar("Owner", bound=Lockable)


def run_exclusively(
    method: Callable[Concatenate[Owner, Parameters], Value],
) -> Callable[Concatenate[Owner, Parameters], Value]:
    """Decorates a method that neither a signal handler nor another thread may interleave with."""

    @functools.wraps(method)
    def call_method(
        owner: Owner, /, *arguments: Parameters.args, **options: Parameters.kwargs
    ) -> Value:
        def call_with_lock() -> Value:
            while not owner._lock.acquire(timeout=POLL_INTERVAL_SECONDS):
                get_cancellation().check()
            try:
                return method(owner, *arguments, **options)
            finally:
                owner._lock.release()

        check_not_forked()
        return run_without_signals(call_with_lock)

    return call_method
