#!/usr/bin/python3
"""Runs `laggard simulate` with the given flags, and prints what it cost as one JSON object.

    bench/whole_run.py -- --ranks 32768 --steps 43200 --verify
    bench/whole_run.py -- --ranks 32768 --steps 300 --steps-per-second 1 --verify

For each role: processor seconds in all, and the most memory and descriptors of any one process in
each quarter of the run. `usual` has its cores and each process's wake-ups a second in the median
stretch of 10 s, which in a paced run lies between blocks. The root is aggregator 0.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Optional

import psutil

from save_times import save_times

QUARTERS = 4
STRETCH_SECONDS = 10


@dataclass
class Role:
    cpu_seconds: dict[int, float] = field(default_factory=dict)
    wakeups: dict[int, int] = field(default_factory=dict)
    # Seconds since the start, and all processor seconds and wake-ups until then.
    totals: list[tuple[float, float, int]] = field(default_factory=list)
    # Seconds since the start, megabytes and descriptors.
    samples: list[tuple[float, int, int]] = field(default_factory=list)

    def sample(self, process: psutil.Process, elapsed: float) -> None:
        times, memory = process.cpu_times(), process.memory_info()
        self.cpu_seconds[process.pid] = times.user + times.system
        self.wakeups[process.pid] = process.num_ctx_switches().voluntary
        self.samples.append((elapsed, (memory.rss - memory.shared) // 10**6, process.num_fds()))

    def note_totals(self, elapsed: float) -> None:
        if not self.totals or elapsed - self.totals[-1][0] >= STRETCH_SECONDS:
            self.totals.append((elapsed, sum(self.cpu_seconds.values()), sum(self.wakeups.values())))

    def usual(self) -> dict[str, float]:
        rates = [((b[1] - a[1]) / (b[0] - a[0]), (b[2] - a[2]) / (b[0] - a[0]) / len(self.wakeups))
                 for a, b in zip(self.totals, self.totals[1:])]
        return {name: round(statistics.median(column), 3) for name, column in zip(["cores", "wakeups"], zip(*rates))}

    def figures(self) -> dict[str, object]:
        span = self.samples[-1][0] + 1e-9
        quarters = [[s for s in self.samples if int(QUARTERS * s[0] / span) == q] for q in range(QUARTERS)]
        return {
            "processes": len(self.cpu_seconds),
            "cpu_s": round(sum(self.cpu_seconds.values()), 1),
            "usual": self.usual(),
            "private_mb": [max((s[1] for s in quarter), default=None) for quarter in quarters],
            "descriptors": [max((s[2] for s in quarter), default=None) for quarter in quarters],
        }


def roles_of(words: list[str]) -> list[str]:
    if words[1] == "aggregator" and words[words.index("--index") + 1] == "0":
        return ["aggregator", "root"]
    return [words[1]]


def watch(run: "subprocess.Popen[bytes]") -> dict[str, Role]:
    roles: dict[str, Role] = defaultdict(Role)
    start = time.monotonic()
    while run.poll() is None:
        began = time.monotonic()
        for process in psutil.Process(run.pid).children(recursive=True):
            try:
                for role in roles_of(process.cmdline()):
                    roles[role].sample(process, began - start)
            except (psutil.Error, IndexError):
                continue  # It has just exited.
        for each in roles.values():
            each.note_totals(began - start)
        try:
            run.wait(timeout=max(0.5, 10 * (time.monotonic() - began)))
        except subprocess.TimeoutExpired:
            continue
    return roles


def measure(laggard: str, flags: list[str], keep: Optional[Path] = None) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        trace, work = keep or Path(folder) / "trace.lag", Path(folder) / "work"
        start = time.monotonic()
        with subprocess.Popen([laggard, "simulate", "--out", trace, "--work-dir", work, *flags],
                              stdout=sys.stderr) as run:
            roles = watch(run)
        seconds = time.monotonic() - start
        if run.returncode != 0:
            raise SystemExit(run.returncode)
        return {
            **{name: role.figures() for name, role in sorted(roles.items()) if role.samples},
            **save_times(work.glob("logs/aggregator*.log")),
            **count_steps(laggard, trace),
            "bytes": trace.stat().st_size,
            "seconds": round(seconds, 2),
        }


def count_steps(laggard: str, trace: Path) -> dict[str, int]:
    windows = [json.loads(line) for line in subprocess.check_output([laggard, "windows", trace, "--json"]).splitlines()]
    return {
        "gap_steps": sum(window["steps"] for window in windows if window["state"] == "gap"),
        "coarser_steps": sum(window["steps"] for window in windows if window.get("region_error", 0.1) != 0.1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("flags", nargs="+", help="for simulate")
    parser.add_argument("--laggard", default="build/laggard")
    parser.add_argument("--keep", type=Path, help="where to leave the trace")
    args = parser.parse_args()
    print(json.dumps(measure(args.laggard, args.flags, args.keep)))


if __name__ == "__main__":
    main()
