"""Runs a task on release 0.3.1 of the Python package. Importing this module imports no release."""

import pickle
import sys
from pathlib import Path

from bench.workers import Task


def wrap_task(task, package_directory):
    """`package_directory` holds the package `pagelayer`. Unpickling `task` imports it."""
    return Task(run_with_old_package, (package_directory.resolve(), pickle.dumps(task)))


def run_with_old_package(emit, period, package_directory, pickled_task):
    sys.path.insert(0, str(package_directory))
    from pagelayer import writer

    if not Path(writer.__file__).is_relative_to(package_directory):
        raise ImportError(f"imported {writer.__file__}, which is not in {package_directory}")
    task = pickle.loads(pickled_task)
    task.function(emit, period, *task.arguments)
