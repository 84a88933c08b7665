"""The hosts, links and disks of one scenario.

The scenario's process has network, mount and process namespaces of its own (see run.py), so nothing here can reach
or outlive it. Each host is a further network namespace, and all traffic between hosts is routed through the
scenario's, where one nftables rule set decides what gets through.
"""

import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

ROUTER = "192.0.2.254"
NETS = ["192.0.2", "198.51.100"]  # Both are reserved for examples.
HOSTS_IN_A_NET = 253
DISK_BYTES = 256 << 20
# FS_IOC_SHUTDOWN with the flag that flushes neither data nor journal: the way xfstests cuts the power.
SHUTDOWN_IOCTL = 0x8004587D
SHUTDOWN_NO_FLUSH = 2


def system(*words, stdin=None):
    subprocess.run(list(map(str, words)), input=stdin, text=True, check=True)


def mount_tmpfs(folder):
    folder.mkdir(parents=True, exist_ok=True)
    system("mount", "-t", "tmpfs", "-o", "mode=0700", "tmpfs", folder)


class Network:
    def __init__(self):
        self.addresses = {}
        self._rules = []
        mount_tmpfs(Path("/run/netns"))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self, host):
        number = len(self.addresses) + 1
        net, place = divmod(number - 1, HOSTS_IN_A_NET)
        address = self.addresses[host] = f"{NETS[net]}.{place + 1}"
        system("ip", "-batch", "-", stdin=f"""netns add {host}
            link add name host{number} type veth peer name eth0 netns {host}
            address add {ROUTER} peer {address} dev host{number}
            link set host{number} up\n""")
        system("ip", "-netns", host, "-batch", "-", stdin=f"""link set lo up
            address add {address} peer {ROUTER} dev eth0
            link set eth0 up
            route add {NETS[0]}.0/24 via {ROUTER}
            route add {NETS[1]}.0/24 via {ROUTER}\n""")
        return address

    def throttle(self, host, mbit_per_second):
        """Limits what the host receives."""
        system("tc", "qdisc", "add", "dev", f"host{list(self.addresses).index(host) + 1}", "root", "tbf",
               "rate", f"{mbit_per_second}mbit", "burst", "256k", "latency", "50ms")

    @staticmethod
    def on(host):
        """The words that run a command on that host."""
        return ["nsenter", f"--net=/run/netns/{host}"]

    @contextmanager
    def dropping(self, senders, receivers, both_ways=True, percent=100):
        """Silently drops packets."""
        sides = [", ".join(self.addresses[host] for host in hosts) for hosts in (senders, receivers)]
        # The kernel may lack a random match, and the checksum is as good as one.
        share = "" if percent == 100 else f"ip checksum & 0xff < {percent * 256 // 100}"
        rules = [f"ip saddr {{ {sender} }} ip daddr {{ {receiver} }} {share} drop"
                 for sender, receiver in [sides, sides[::-1]][:1 + both_ways]]
        self._rules += rules
        self._apply()
        yield
        for rule in rules:
            self._rules.remove(rule)
        self._apply()

    @staticmethod
    def open_slowly(milliseconds):
        """Drops all from one host to another for one of those times after its first packet, as a cloud may."""
        pair = "ip saddr . ip daddr"
        kind = "type ipv4_addr . ipv4_addr; size 300000; flags dynamic, timeout;"
        share = 256 // len(milliseconds)
        system("nft", "-f", "-", stdin="\n".join([
            "table ip openings {", f"set known {{ {kind} }}", f"set opening {{ {kind} }}",
            "chain first {", "type filter hook forward priority 1;",
            *(f"{pair} != @known ip checksum & 0xff < {(turn + 1) * share} add @known {{ {pair} }} "
              f"add @opening {{ {pair} timeout {ms}ms }}" for turn, ms in enumerate(milliseconds)),
            f"{pair} @opening drop", "}", "}", ""]))

    def _apply(self):
        system("nft", "-f", "-", stdin="\n".join([
            "table ip faults", "delete table ip faults", "table ip faults {",
            "chain cuts {", "type filter hook forward priority 0;",
            *self._rules, "}", "}", ""]))


class Disk:
    """An ext4 file system in a file, which can fill up, fail, and forget what was not synced."""

    def __init__(self, folder):
        self.folder, self._image = folder, folder.with_suffix(".image")
        self._is_full = False
        folder.mkdir()
        self._image.touch()
        os.truncate(self._image, DISK_BYTES)
        system("mkfs.ext4", "-q", "-m", "0", "-b", "4096", self._image)
        system("mount", "-o", "loop", self._image, folder)

    def fail(self):
        """From now on every access is an I/O error."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_IOCTL, struct.pack("I", SHUTDOWN_NO_FLUSH))
        os.close(descriptor)

    def revive(self):
        """Brings a failed disk back, with what had reached it."""
        system("umount", self.folder)
        system("mount", "-o", "loop", self._image, self.folder)
        # The disk may have forgotten that it was given room. Syncing that would have saved the store's changes too.
        if not self._is_full:
            (self.folder / "ballast").unlink(missing_ok=True)

    @contextmanager
    def full(self):
        with open(self.folder / "ballast", "wb", buffering=0) as ballast:
            for size in [1 << 24, 1 << 20, 1 << 16, 1 << 12]:
                with suppress(OSError):
                    for _ in range(DISK_BYTES // size):
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, size)
        self._is_full = True
        yield
        self._is_full = False
        (self.folder / "ballast").unlink()
