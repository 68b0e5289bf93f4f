"""Starts nodes that `pagelayer up` did not, for `pagelayer node add`."""

import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.tools import find_free_port, get_binary_path


def reserve_address() -> str:
    return f"127.0.0.1:{find_free_port()}"


def get_server_config_path(cluster: Cluster) -> Path:
    return Path(cluster.description["config"]).with_name("server.toml")


def start_node(cluster: Cluster, role: str, name: str, *arguments: str) -> None:
    """Starts a process, and lists it in `cluster.description` like those of `pagelayer up`."""
    data_directory = str(cluster.data_directory / name)
    metrics_address = reserve_address()
    command: list[object] = [get_binary_path(), "--config", get_server_config_path(cluster), role]
    command += ["--name", name, "--data-dir", data_directory, "--metrics-listen", metrics_address]
    command = [*map(str, command), *arguments]
    cluster.description["processes"].append(
        {
            "name": name,
            "role": role,
            "pid": cluster.spawn_process(name, command).pid,
            "data_dir": data_directory,
            "command": command,
            "metrics_uri": f"http://{metrics_address}/metrics",
        }
    )


def start_storage_node(cluster: Cluster, name: str, *arguments: str) -> None:
    start_node(cluster, "storage", name, "--listen", reserve_address(), *arguments)


def start_metadata_node(cluster: Cluster, name: str) -> str:
    """Adds a node to every configuration file, starts it, and returns its address."""
    address = reserve_address()
    server_config_path = get_server_config_path(cluster)
    nodes = tomllib.loads(server_config_path.read_text())["metadata_nodes"]
    node_id = max(node["id"] for node in nodes) + 1
    entry = f'\n[[metadata_nodes]]\nid = {node_id}\nname = "{name}"\naddress = "{address}"\n'
    for path in server_config_path.parent.glob("*.toml"):
        new_path = path.with_suffix(".new")
        new_path.touch(0o600)
        new_path.write_text(path.read_text() + entry)
        new_path.replace(path)
    start_node(cluster, "metadata", name)
    return address


def remove_node(cluster: Cluster, name: str) -> None:
    """Runs `pagelayer node remove`, then destroys the process and its data."""
    cluster.run_cli("node", "remove", name)
    cluster.wipe_process(name)
    cluster.description["processes"].remove(cluster.get_process(name))
