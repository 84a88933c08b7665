"""Hosts made of namespaces. The trial has network, mount and process namespaces of its own around them."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

ROUTER = "192.0.2.254"


def send(processes: Sequence[int], number: int) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, number)


class Host:
    def __init__(self, name: str, number: int, is_apart: bool) -> None:
        """A host that `is_apart` sees only its own processes, and what `start` returns cannot signal them."""
        self.name, self.address = name, f"192.0.2.{number}"
        holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", *["--pid", "--fork", "--mount-proc"] * is_apart, "sh", "-c",
             f"mount -t tmpfs tmpfs /dev/shm && hostname {name} && echo && "
             "exec env --ignore-signal=CHLD sleep infinity"], stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self._space = os.stat(f"/proc/{holder.pid}/ns/net")
        self._holders: list[int] = []
        self._holders = sorted(self.processes())
        self.enter = ["nsenter", "-t", str(self._holders[-1]), "-n", "-m", "-u", *["-p"] * is_apart,
                      f"--wd={Path.cwd()}"]
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=f"""
            link add name v{number} type veth peer name eth0 netns {holder.pid}
            address add {ROUTER} peer {self.address} dev v{number}
            link set v{number} up\n""")
        subprocess.run([*self.enter, "ip", "-batch", "-"], text=True, check=True, input=f"""link set lo up
            address add {self.address} peer {ROUTER} dev eth0
            link set eth0 up
            route add 192.0.2.0/24 via {ROUTER}\n""")

    def start(self, log: str, *words: object) -> "subprocess.Popen[bytes]":
        with open(f"{log}.out", "a") as out, open(f"{log}.log", "a") as errors:
            return subprocess.Popen([*self.enter, *map(str, words)], stdin=subprocess.DEVNULL, stdout=out,
                                    stderr=errors, start_new_session=True)

    def run(self, *words: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([*self.enter, *map(str, words)], capture_output=True, text=True)

    def processes(self, role: str = "") -> list[int]:
        """All that run here, or only those of one command of laggard."""
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.path.samestat((entry / "ns/net").stat(), self._space) and int(entry.name) not in self._holders:
                    if not role or (entry / "cmdline").read_text().split("\0")[1:2] == [role]:
                        found.append(int(entry.name))
        return found


class Network:
    def __init__(self, names: Sequence[str], apart: Sequence[str]) -> None:
        assert os.getpid() == 1, "only check.py may start a trial, in namespaces of its own"
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(
            f"192.0.2.{number} {name}\n" for number, name in enumerate(names, 1)))
        subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
        self.hosts = {name: Host(name, number, name in apart) for number, name in enumerate(names, 1)}
        for host in self.hosts.values():
            while "state UP" not in host.run("ip", "link", "show", "eth0").stdout:
                time.sleep(0.2)
        self._rules: list[str] = []
        self._lock = threading.Lock()

    def drop(self, added: Sequence[str], removed: Sequence[str] = ()) -> None:
        with self._lock:
            self._rules += added
            for rule in removed:
                self._rules.remove(rule)
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input="\n".join([
                "table ip cuts", "delete table ip cuts", "table ip cuts {", "chain cuts {",
                "type filter hook forward priority 0;", *(f"{rule} drop" for rule in self._rules), "}", "}", ""]))

    @contextmanager
    def dropping(self, rules: Sequence[str]) -> Iterator[None]:
        self.drop(rules)
        yield
        self.drop([], rules)

    def lose(self, hosts: Sequence[Host]) -> None:
        """They go for good, and nobody is told."""
        self.drop([f"ip {end} {host.address}" for host in hosts for end in ("saddr", "daddr")])
        while victims := [process for host in hosts for process in host.processes()]:
            send(victims, signal.SIGSTOP)
            for host in hosts:  # A supervisor that is started again in between must find no ring.
                host.run("find", "/dev/shm", "-mindepth", 1, "-delete")
            send(victims, signal.SIGKILL)
            time.sleep(0.1)
