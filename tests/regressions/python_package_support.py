"""What the regression tests of the Python package share."""

import contextlib
import os
import threading

import pagelayer

from harness import wait_until


def create_writer(cluster, **options):
    return pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token, **options)


def wait_for_statement(cluster, text):
    def is_running():
        return any(text in item["sql"] for item in cluster.run_cli_json("statement", "list"))

    wait_until(is_running, f"a statement with {text} runs")


@contextlib.contextmanager
def run_in_background(function):
    thread = threading.Thread(target=function)
    thread.start()
    try:
        yield
    finally:
        thread.join()


@contextlib.contextmanager
def open_pipe(data):
    """Yields the path of a pipe that has `data`, which must fit its buffer."""
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, data)
    os.close(write_descriptor)
    try:
        yield f"/dev/fd/{read_descriptor}"
    finally:
        os.close(read_descriptor)
