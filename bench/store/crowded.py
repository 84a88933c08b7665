#!/usr/bin/python3
"""Measures how soon live jobs save again after faults of long-lived stores that hold many runs.

    bench/store/crowded.py build/laggard --stored 9000 --jobs 200
    bench/store/crowded.py build/laggard --old OLD/laggard --faults pause upgrade

Each job is a `laggard run` of one rank, with a block every --block-steps tenths of a second. A job has saved again
once its log has grown twice on two stores, since one record may have been under way. The script reads that from the
files, so it asks the stores nothing. It prints a line of JSON for each fault, and exits with 1 if a job took too long.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Callable, Iterator

STORES = range(3)
PATIENCE_S = 60
FIGURES: dict[str, Callable[[list[float]], float]] = {"median_s": statistics.median, "last_s": max}
APPLICATION = """
import ctypes, os, sys, time
lib = ctypes.CDLL(sys.argv[1])
assert lib.laggard_init(0, 1) == 0
region = lib.laggard_region(b"work", 0)
while os.path.exists("go-on"):
    lib.laggard_begin(region); time.sleep(0.1); lib.laggard_end(region); lib.laggard_step()
lib.laggard_finish()
"""


class Centre:
    """Three stores and their jobs, in the current folder."""

    def __init__(self, program: Path, first_port: int) -> None:
        self.programs = [program for _ in STORES]
        self.stores: dict[int, subprocess.Popen[bytes]] = {}
        self.jobs: list[subprocess.Popen[bytes]] = []
        self.call("new-cluster", "c.json", "--stores", ",".join(f"127.0.0.1:{first_port + i}" for i in STORES))

    def call(self, *words: str, check: bool = True) -> str:
        return subprocess.run([self.programs[0], *words], capture_output=True, text=True, check=check).stdout

    def start(self, *indexes: int) -> None:
        for index in indexes:
            words = ["store", "--cluster", "c.json", "--index", str(index), "--data", f"s{index}"]
            self.stores[index] = subprocess.Popen([self.programs[index], *words], stderr=subprocess.DEVNULL)

    def stop(self, *indexes: int) -> None:
        for index in indexes:
            self.stores[index].kill()
            self.stores[index].wait()

    def await_serving(self) -> None:
        deadline = time.monotonic() + 10 * PATIENCE_S
        while self.call("runs", "--cluster", "c.json", "--json", check=False).count('"serving"') < len(STORES):
            assert time.monotonic() < deadline, "the stores do not serve"
            time.sleep(0.5)

    def fill(self, runs: int) -> None:
        self.start(*STORES)
        self.call("simulate", "--cluster", "c.json", "--run", "old", "--ranks", "4", "--steps", "2")
        time.sleep(3)
        self.stop(*STORES)
        for index in STORES:
            for run in range(runs):
                for kind in "log", "state":
                    shutil.copyfile(f"s{index}/runs/old.{kind}", f"s{index}/runs/job-{run:07}.{kind}")
        self.start(*STORES)
        self.await_serving()

    def start_job(self, program: Path, block_steps: int) -> None:
        folder = Path(f"live{len(self.jobs)}").absolute()
        folder.mkdir()
        (folder / "go-on").touch()
        words = ["run", "--no-mpi", "--cluster", "../c.json", "--run", folder.name, "--block-steps", str(block_steps),
                 "--", sys.executable, "-S", "-c", APPLICATION, str(program.parent / "liblaggard.so")]
        # At a centre, jobs take no processor time from the stores.
        self.jobs.append(subprocess.Popen(["nice", "-n", "19", program, *words], cwd=folder, stdin=subprocess.DEVNULL,
                                          stderr=subprocess.DEVNULL, env={**os.environ, "TMPDIR": str(folder)}))

    def end(self) -> None:
        for flag in Path().glob("live*/go-on"):
            flag.unlink()
        for job in self.jobs:
            job.wait()
        self.stop(*self.stores)

    def seconds_until_each_saves(self) -> list[float]:
        """Of those that do."""
        def size(job: int) -> int:
            logs = [Path(f"s{index}/runs/live{job}.log") for index in STORES]
            return sorted(log.stat().st_size if log.exists() else 0 for log in logs)[1]

        began, sizes = time.monotonic(), {job: [size(job)] for job in range(len(self.jobs))}
        times = []
        while sizes and time.monotonic() < began + PATIENCE_S:
            time.sleep(0.1)
            for job, seen in list(sizes.items()):
                if (now := size(job)) > seen[-1]:
                    seen.append(now)
                if len(seen) > 2:
                    times.append(time.monotonic() - began)
                    del sizes[job]
        return times

    def usage(self) -> dict[str, float]:
        """The most of any store since its start."""
        rows = [Path(f"/proc/{s.pid}/task/{s.pid}/stat").read_text().split() for s in self.stores.values()]
        return {"event_thread_s": max(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK"),
                "store_mb": max(int(row[23]) for row in rows) * os.sysconf("SC_PAGE_SIZE") // 10**6}


def inflict(centre: Centre, fault: str, program: Path) -> Iterator[str]:
    """Yields a name whenever the jobs should begin to save again."""
    if fault == "pause":
        for number, seconds in (signal.SIGSTOP, 5), (signal.SIGCONT, 0):
            for index in 1, 2:
                centre.stores[index].send_signal(number)
            time.sleep(seconds)
        yield "two paused for 5 s"
    elif fault == "restart":
        centre.stop(*STORES)
        centre.start(*STORES)
        yield "all three restarted"
    else:
        for index in STORES:
            centre.stop(index)
            centre.programs[index] = program
            centre.start(index)
            yield f"store {index} upgraded"
            centre.await_serving()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("--old", type=Path, help="another release, for every other job and the stores until `upgrade`")
    parser.add_argument("--stored", type=int, default=9000)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--block-steps", type=int, default=32)
    parser.add_argument("--faults", nargs="+", choices=["pause", "restart", "upgrade"], default=["pause", "restart"])
    parser.add_argument("--limit", type=float, default=10, help="in seconds")
    parser.add_argument("--port", type=int, default=27100, help="the first of three")
    flags = parser.parse_args()
    programs = [(flags.old or flags.laggard).absolute(), flags.laggard.absolute()]
    is_in_time = True
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        centre = Centre(programs[0], flags.port)
        try:
            centre.fill(flags.stored)
            for job in range(flags.jobs):
                centre.start_job(programs[job % 2], flags.block_steps)
                time.sleep(0.1)
            assert len(centre.seconds_until_each_saves()) == flags.jobs, "some jobs save nothing even before a fault"
            for name in (name for fault in flags.faults for name in inflict(centre, fault, programs[1])):
                times = centre.seconds_until_each_saves()
                is_in_time &= len(times) == flags.jobs and max(times) <= flags.limit
                spread = {name: round(pick(times), 1) for name, pick in FIGURES.items() if times}
                print(json.dumps({"fault": name, "jobs_saving": len(times), **spread, **centre.usage()}), flush=True)
        finally:
            centre.end()
    return 0 if is_in_time else 1


if __name__ == "__main__":
    sys.exit(main())
