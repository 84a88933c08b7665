#!/usr/bin/python3
"""Runs `laggard run` over many hosts on this machine, and prints what its control processes take.

    many_hosts.py build/laggard HOSTS [--seconds N] [--faults]

Each host has a name, shared memory and one rank of its own, and there is no spare one. Tiles of 16 ranks give
the job as many aggregators as 128 ranks a host would. It all lies in private namespaces, so it needs root.
"""

import argparse
import collections
import contextlib
import json
import os
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ISOLATED = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child",
            "sh", "-c", 'ip link set lo up; INSIDE=1 "$@" & wait $!', "init"]
SETTLING_SECONDS = 20
FAULT_SECONDS = 60
Load = tuple[int, int]  # Nanoseconds on a core, and wake-ups.


def make_hosts(count: int) -> dict[str, int]:
    """The process that holds each host's namespaces."""
    holders = {}
    for name in (f"n{index:05}" for index in range(count)):
        script = f"hostname {name}; mount -t tmpfs tmpfs /dev/shm; echo; exec sleep infinity"
        holder = subprocess.Popen(["unshare", "--uts", "--mount", "sh", "-ec", script], stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        holder.stdout.close()
        holders[name] = holder.pid
    return holders


def tracer_processes(laggard: Path) -> dict[int, str]:
    """The role of each. This process namespace has no others than this job's."""
    found = {}
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (entry / "exe").samefile(laggard):
                found[int(entry.name)] = (entry / "cmdline").read_text().split("\0")[1]
    return found


def load_of(pid: int) -> Load:
    counts = [[*map(int, file.read_text().split())] for file in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(count[0] for count in counts), sum(count[2] for count in counts)


def measure(laggard: Path, seconds: int) -> None:
    roles = tracer_processes(laggard)
    before = {pid: (load_of(pid), time.monotonic()) for pid in roles}
    time.sleep(seconds)
    rates = collections.defaultdict(list)
    for pid, ((ns, wakes), since) in before.items():
        later, length = load_of(pid), time.monotonic() - since
        rates[roles[pid]].append(((later[0] - ns) / 1e6 / length, (later[1] - wakes) / length))
    for role, each in sorted(rates.items()):
        # Half of the `host` processes only wait, as do two of the three of `run`.
        times = sorted(ms for ms, _ in each)[len(each) // 2 if role == "host" else 0:]
        print(f"{role:10} {len(each):5} processes; ms a second: median {statistics.median(times):.3f}, "
              f"most {times[-1]:.3f}; most wake-ups a second {max(wakes for _, wakes in each):.1f}", flush=True)


def strike(laggard: Path, holders: dict[str, int]) -> None:
    """Kills the tracer on a store's host and on two others, and pauses it on an aggregator's."""
    plan = json.loads(Path("work/board/orders/plan.json").read_text())
    names = list(holders)

    def send(number: int, *hosts: str) -> None:
        for pid in tracer_processes(laggard):
            with contextlib.suppress(OSError):
                if any(os.path.samefile(f"/proc/{pid}/ns/uts", f"/proc/{holders[host]}/ns/uts") for host in hosts):
                    os.kill(pid, number)

    killed = plan["stores"][0], names[0], names[len(names) * 7 // 8]
    send(signal.SIGSTOP, plan["aggregators"][-1], *killed)
    send(signal.SIGKILL, *killed)
    time.sleep(25)
    send(signal.SIGCONT, plan["aggregators"][-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("hosts", type=int)
    parser.add_argument("--seconds", type=int, default=40, help="how long to measure")
    parser.add_argument("--faults", action="store_true", help="then kill and pause hosts, and require every step")
    flags = parser.parse_args()
    if "INSIDE" not in os.environ:
        os.execvp(ISOLATED[0], [*ISOLATED, sys.executable, *sys.argv])
    laggard = flags.laggard.resolve()
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("1024 65000")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        holders = make_hosts(flags.hosts)
        settling = SETTLING_SECONDS + flags.hosts // 40
        steps = settling + flags.seconds + 5 + FAULT_SECONDS * flags.faults
        on = [f"nsenter --target {pid} --uts --mount --wd={folder}" for pid in holders.values()]
        Path("each").write_text("".join(f'PMI_SIZE={len(on)} {enter} "$@" &\n' for enter in on) + "wait\n")
        Path("app").write_text("".join(
            f"PMI_SIZE={len(on)} PMI_RANK={rank} {enter} {laggard.with_name('stepper')} {steps} 1000 &\n"
            for rank, enter in enumerate(on)) + "wait\n")
        job = subprocess.Popen([str(laggard), "run", "--out=t.lag", "--work-dir=work", "--no-mpi", "--interface=lo",
                                "--tile-ranks=16", "--host-launcher=sh each", "--", "sh", "app"])
        time.sleep(settling)
        measure(laggard, flags.seconds)
        if flags.faults:
            strike(laggard, holders)
        job.wait()
        windows = subprocess.check_output([str(laggard), "windows", "t.lag", "--json"]).splitlines()
        saved = sum(window["steps"] for window in map(json.loads, windows) if window["state"] == "saved")
        print(f"{saved} of {steps} steps are saved")
        sys.exit(saved != steps)


if __name__ == "__main__":
    main()
