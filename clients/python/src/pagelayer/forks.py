"""Keeps a forked process out of the ADBC driver, whose Go runtime does not survive `fork()`."""

import os

# The process that has loaded the driver.
_driver_process_id: int | None = None


def record_driver_load() -> None:
    global _driver_process_id
    check_not_forked()
    _driver_process_id = os.getpid()


def is_forked() -> bool:
    return _driver_process_id not in (None, os.getpid())


def check_not_forked() -> None:
    if is_forked():
        raise RuntimeError(
            f"this process was forked after process {_driver_process_id} had connected to a "
            "gateway, and the ADBC driver would hang in it: use multiprocessing's start method "
            "'spawn', or make the first connection after the fork"
        )
