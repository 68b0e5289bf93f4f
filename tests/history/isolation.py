"""Network and disk faults. They exist only in the namespaces that `enter_namespaces` creates."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import subprocess
from pathlib import Path

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000
DISK_SIZE = "50%"


def run_program(*command, standard_input=None):
    # Debian keeps `ip` and `tc` outside an ordinary user's PATH.
    path = shutil.which(command[0], path=f"{os.environ['PATH']}:/usr/sbin:/sbin")
    if path is None:
        raise FileNotFoundError(f"missing prerequisite: {command[0]}")
    subprocess.run([path, *map(str, command[1:])], input=standard_input, text=True, check=True)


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
    run_program("ip", "link", "set", "lo", "up")
    # Packets that are redirected to `sink` arrive at `drain`, which drops them.
    run_program("ip", "link", "add", "sink", "up", "type", "veth", "peer", "name", "drain")
    run_program("ip", "link", "set", "drain", "up")
    run_program("tc", "qdisc", "add", "dev", "lo", "clsact")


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
        matches = []
        for sender, receiver in links:
            for port in self.get_ports(receiver):
                matches.append(f"src {self.addresses[sender]} match ip dport {port} 0xffff")
            for port in self.get_ports(sender):
                matches.append(f"dst {self.addresses[receiver]} match ip sport {port} 0xffff")
        priority = next(self.filter_priorities)
        script = "".join(
            f"filter add dev lo ingress pref {priority} protocol ip u32 match ip {match} "
            "action mirred egress redirect dev sink\n"
            for match in matches
        )
        run_program("tc", "-batch", "-", standard_input=script)
        try:
            yield
        finally:
            run_program("tc", "filter", "del", "dev", "lo", "ingress", "pref", priority)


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
