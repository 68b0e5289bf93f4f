"""What the tests of `pagelayer.connect` share."""

from pathlib import Path

import pagelayer

LOCAL_CONFIG = {"threads": 2, "async_threads": 1, "autoinstall_known_extensions": False}


def get_writer_config(cluster):
    return Path(cluster.description["config"]).with_name("writer.toml")


def connect(cluster, **config):
    return pagelayer.connect(get_writer_config(cluster), config={**LOCAL_CONFIG, **config})


def fail_over(cluster):
    name = cluster.get_active_gateway()
    cluster.kill_process(name)
    cluster.get_active_gateway()
    cluster.restart_process(name)
