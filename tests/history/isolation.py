"""Network and disk faults. They exist only in the namespaces that `enter_namespaces` creates."""

import contextlib
import ctypes
import ipaddress
import itertools
import json
import os
import shutil
import subprocess
from pathlib import Path

from pyroute2 import IPRoute
from pyroute2.protocols import ETH_P_IP

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000
DISK_SIZE = "50%"
# The ingress hook of the loopback interface, for IPv4.
FILTER_LOCATION = {"index": 1, "parent": 0xFFFFFFF2, "protocol": ETH_P_IP}
# Offsets in an IPv4 packet without options.
SOURCE_ADDRESS_OFFSET, DESTINATION_ADDRESS_OFFSET = 12, 16
SOURCE_PORT_OFFSET, DESTINATION_PORT_OFFSET = 20, 22


def run_program(*command):
    subprocess.run(list(map(str, command)), check=True)


def enter_namespaces():
    """Moves this process, which must have one thread, to a new network and mount namespace."""
    user_id, group_id = os.geteuid(), os.getegid()
    flags = CLONE_NEWNET | CLONE_NEWNS | (CLONE_NEWUSER if user_id else 0)
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        reason = os.strerror(ctypes.get_errno())
        raise OSError(f"unshare: {reason}; the history checker needs root or user namespaces")
    if user_id:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    run_program("mount", "--make-rprivate", "/")
    with IPRoute() as netlink:
        # Packets that are redirected to `sink` arrive at `drain`, which drops them.
        netlink.link("add", ifname="sink", kind="veth", peer="drain")
        for link in netlink.get_links():
            netlink.link("set", index=link["index"], state="up")
        netlink.tc("add", "clsact", FILTER_LOCATION["index"])


def run_isolated_round(arguments, seed):
    enter_namespaces()
    # Importing DuckDB starts threads, after which a user namespace cannot be created.
    from tests.history.round import run_round

    return run_round(arguments, seed)


def build_preload_library(directory):
    path = Path(directory) / "source_address.so"
    run_program("cc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("source_address.c"))
    return path


class Network:
    """Drops packets between processes, silently and in one direction."""

    def __init__(self, cluster, process_names):
        """Call it before the cluster starts."""
        self.cluster = cluster
        self.addresses = {name: f"127.0.1.{index}" for index, name in enumerate(process_names, 1)}
        self.filter_priorities = itertools.count(1)
        for name, address in self.addresses.items():
            (cluster.create_crash_point_directory(name) / "source_address").write_text(address)

    def get_ports(self, name):
        ports = json.loads((self.cluster.data_directory / "ports.json").read_text())
        return [port for key, port in ports.items() if key.startswith(f"{name}.")]

    @contextlib.contextmanager
    def drop_packets(self, links):
        """`links` are (sender, receiver) pairs. Covers the connections that either side opened."""
        filters = []
        for sender, receiver in links:
            source = format_address_key(self.addresses[sender], SOURCE_ADDRESS_OFFSET)
            destination = format_address_key(self.addresses[receiver], DESTINATION_ADDRESS_OFFSET)
            for port in self.get_ports(receiver):
                filters.append([source, f"{port:#x}/0xffff+{DESTINATION_PORT_OFFSET}"])
            for port in self.get_ports(sender):
                filters.append([destination, f"{port:#x}/0xffff+{SOURCE_PORT_OFFSET}"])
        location = {**FILTER_LOCATION, "prio": next(self.filter_priorities)}
        with IPRoute() as netlink:
            [sink_index] = netlink.link_lookup(ifname="sink")
            action = {
                "kind": "mirred",
                "direction": "egress",
                "action": "redirect",
                "ifindex": sink_index,
            }
            for keys in filters:
                netlink.tc("add-filter", "u32", **location, target=1, keys=keys, action=action)
            try:
                yield
            finally:
                netlink.tc("del-filter", **location, info=location["prio"] << 16)


def format_address_key(address, offset):
    return f"{int(ipaddress.IPv4Address(address)):#x}/0xffffffff+{offset}"


def mount_disk(directory):
    """Gives `directory` a file system of its own, which `fill_disk` can fill."""
    directory.mkdir(parents=True)
    run_program("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE},mode=0700", "disk", directory)


@contextlib.contextmanager
def fill_disk(directory):
    """Shrinks the file system to little more than its contents, and fills the rest."""
    ballast_directory = Path(directory) / "ballast"
    ballast_directory.mkdir()
    try:
        size_bytes = shutil.disk_usage(directory).used + (256 << 20)
        run_program("mount", "-o", f"remount,size={size_bytes}", directory)
        with contextlib.suppress(OSError), open(ballast_directory / "zeros", "wb", 0) as file:
            while True:
                file.write(bytes(1 << 20))
        yield
    finally:
        run_program("mount", "-o", f"remount,size={DISK_SIZE}", directory)
        shutil.rmtree(ballast_directory)


def flip_bytes(directory, generator, count):
    """Flips one bit in each of up to `count` stored bytes. Returns the names of the files."""
    paths = sorted(path for path in Path(directory).rglob("*") if path.is_file())
    names = []
    for path in generator.choices(paths, k=count) if paths else []:
        # The process may delete or truncate the file meanwhile.
        with contextlib.suppress(OSError, IndexError, ValueError), path.open("r+b", 0) as file:
            start = generator.randrange(path.stat().st_size)
            offset = os.lseek(file.fileno(), start, os.SEEK_DATA)
            value = os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
            os.pwrite(file.fileno(), bytes([value]), offset)
            names.append(f"{path.name}@{offset}")
    return names


def copy_disk(source_directory, target_directory):
    run_program("cp", "-a", "--sparse=always", f"{source_directory}/.", target_directory)
