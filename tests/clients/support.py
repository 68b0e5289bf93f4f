"""What the tests of `pagelayer.connect` share."""

import pagelayer

LOCAL_CONFIG = {"threads": 2, "async_threads": 1, "autoinstall_known_extensions": False}


def connect(cluster, **config):
    return pagelayer.connect(cluster.get_writer_config(), config={**LOCAL_CONFIG, **config})


def fail_over(cluster):
    name = cluster.get_active_gateway()
    cluster.kill_process(name)
    cluster.get_active_gateway()
    cluster.restart_process(name)
