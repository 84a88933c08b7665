#!/usr/bin/python3
"""Times the queries on a trace through the command line, the viewer's HTTP interface and Python.

    bench/queries.py build/laggard TRACE.lag [--cores 8] [--repeats 5]

Every repeat is a fresh process on that many cores, asking for another step or rank, with the file in the page cache.
Command-line times include starting the program. The viewer's first picture and report include starting the server; its
other times are of one request. Python's include opening the trace, but not importing NumPy and pandas.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

COLUMNS, ROWS = 1400, 600  # A heat map in a large window.
ZOOMS = 12
CROWD = 12  # Clients at once, which is as many as the server answers.

PYTHON_QUERY = """
import sys, time, laggard, pandas
start = time.monotonic()
trace = laggard.open(sys.argv[1])
{}
print(time.monotonic() - start)
"""


def wait_for_peak_mb(process: "subprocess.Popen[str]") -> float:
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        sys.exit(f"{process.args!r} ended with status {process.returncode}")
    return float(usage.ru_maxrss) * 1024 / 1e6


class Viewer:
    def __init__(self, laggard: Path, trace: Path) -> None:
        words = [str(laggard), "view", str(trace)]
        self.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        assert self.process.stdout
        self.url = self.process.stdout.readline().strip()

    def get(self, path: str, **query: object) -> bytes:
        with build_opener(ProxyHandler({})).open(f"{self.url}api/{path}?{urlencode(query)}") as answer:
            return bytes(answer.read())

    def picture(self, steps: range, ranks: range, source: str, **region: int) -> None:
        """With its timeline. The server decodes only so much at a time, so it asks until it has every column."""
        column_steps, row_lanes = -(-len(steps) // COLUMNS), -(-len(ranks) // ROWS)
        first, columns = steps.start, -(-len(steps) // column_steps)
        self.get("timeline", first_step=first, columns=columns, column_steps=column_steps, **region)
        while columns > 0:
            body = self.get("picture", first_step=first, columns=columns, column_steps=column_steps, source=source,
                            first_lane=ranks.start, rows=-(-len(ranks) // row_lanes), row_lanes=row_lanes, **region)
            done = json.loads(body[4:4 + int.from_bytes(body[:4], "little")])["columns"]
            first, columns = first + done * column_steps, columns - done

    def stop(self) -> float:
        self.process.send_signal(signal.SIGINT)
        return wait_for_peak_mb(self.process)


class Bench:
    def __init__(self, laggard: Path, trace: Path) -> None:
        self.laggard, self.trace = laggard, trace
        self.info: dict[str, Any] = json.loads(subprocess.check_output([laggard, "info", trace, "--json"]))
        self.random = random.Random(1)
        self.seconds: dict[tuple[str, str], list[float]] = defaultdict(list)
        self.peak_mb: dict[tuple[str, str], float] = defaultdict(float)

    def any(self, axis: str) -> int:
        return self.random.randrange(self.info[axis])

    def any_span(self, axis: str) -> range:
        """Any zoom level is as likely as any other."""
        count = max(1, round(self.info[axis] ** self.random.uniform(0.2, 1)))
        first = self.random.randrange(self.info[axis] - count + 1)
        return range(first, first + count)

    def last_wait(self) -> int:
        """The region that costs most to decode."""
        return max(enumerate(self.info["regions"]), key=lambda each: (each[1]["kind"] == "wait", each[0]))[0]

    def note(self, key: tuple[str, str], seconds: float, peak_mb: float) -> None:
        self.seconds[key].append(seconds)
        self.peak_mb[key] = max(self.peak_mb[key], peak_mb)

    def command(self, query: str, *words: object) -> None:
        start = time.monotonic()
        process = subprocess.Popen([self.laggard, *map(str, words), self.trace], stdout=subprocess.DEVNULL, text=True)
        peak_mb = wait_for_peak_mb(process)
        self.note((query, "command line"), time.monotonic() - start, peak_mb)

    def python(self, query: str, code: str) -> None:
        environment = {**os.environ, "PYTHONPATH": str(self.laggard.with_name("python"))}
        words = [sys.executable, "-c", PYTHON_QUERY.format(code), str(self.trace)]
        process = subprocess.Popen(words, stdout=subprocess.PIPE, env=environment, text=True)
        assert process.stdout
        printed = process.stdout.read()
        peak_mb = wait_for_peak_mb(process)
        self.note((query, "Python"), float(printed), peak_mb)

    def viewer(self) -> None:
        steps, ranks = range(self.info["steps"]), range(self.info["ranks"])
        taken = []

        def request(query: str, ask: Callable[[], object]) -> None:
            start = time.monotonic()
            ask()
            taken.append((query, time.monotonic() - start))

        launched = time.monotonic()
        viewer = Viewer(self.laggard, self.trace)
        try:
            viewer.get("run")
            viewer.picture(steps, ranks, "auto")
            taken.append(("first picture", time.monotonic() - launched))
            viewer.get("report")
            taken.append(("report", time.monotonic() - launched))
            request("stragglers", lambda: viewer.get("episodes"))
            for _ in range(ZOOMS):
                request("pan or zoom", lambda: viewer.picture(self.any_span("steps"), self.any_span("ranks"), "auto"))
            step, rank = self.any("steps"), self.any("ranks")
            request("one window's full grid", lambda: viewer.picture(steps[step:step + 1], ranks, "tiles"))
            request("one process, whole run", lambda: viewer.picture(steps, ranks[rank:rank + 1], "tiles"))
            request("one process, whole run, a wait",
                    lambda: viewer.picture(steps, ranks[rank:rank + 1], "tiles", region=self.last_wait()))
        finally:
            peak_mb = viewer.stop()
        for query, seconds in taken:
            self.note((query, "viewer"), seconds, peak_mb)

    def crowd(self, seconds: float) -> float:
        """Keeps one server busy with every kind of request, and returns its peak memory."""
        viewer = Viewer(self.laggard, self.trace)
        end = time.monotonic() + seconds

        def browse(client: int) -> None:
            viewer.get(["run", "report", "episodes"][client % 3], **({"group": 0} if client > 5 else {}))
            while time.monotonic() < end:
                steps, region = self.any_span("steps"), self.random.randrange(len(self.info["regions"]))
                viewer.picture(steps, self.any_span("ranks"), "auto", region=region)
                viewer.picture(steps[:128], range(self.info["ranks"]), "tiles", region=region)
                viewer.get("process", rank=self.any("ranks"), steps=f"{steps[0]}-{steps[:4096][-1]}")

        try:
            with ThreadPoolExecutor(CROWD) as clients:
                list(clients.map(browse, range(CROWD)))
        finally:
            peak_mb = viewer.stop()
        return peak_mb

    def once(self) -> None:
        for query in ("report", "stragglers"):
            self.command(query, query)
            self.python(query, f"trace.{query}()")
        self.command("one window's full grid", "export", "--format", "npy", "--steps", self.any("steps"))
        self.python("one window's full grid", f"trace[{self.any('steps')}]")
        self.command("one process, whole run", "export", "--format", "npy", "--ranks", self.any("ranks"))
        self.python("one process, whole run", f"trace[:, {self.any('ranks')}]")
        self.viewer()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--crowd-seconds", type=float, default=15, help=f"for {CROWD} clients of one viewer")
    args = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))[-args.cores:]
    os.sched_setaffinity(0, cores)
    bench = Bench(args.laggard.resolve(), args.trace)
    for _ in range(args.repeats):
        bench.once()

    info = bench.info
    print(f"{info['ranks']} ranks x {len(info['regions'])} regions x {info['steps']} steps, {len(cores)} cores\n")
    print("| Query | Through | Median ms | Worst ms | Peak MB |\n|---|---|---|---|---|")
    for key, seconds in sorted(bench.seconds.items()):
        figures = 1000 * statistics.median(seconds), 1000 * max(seconds), bench.peak_mb[key]
        print("| {} | {} | {:.0f} | {:.0f} | {:.0f} |".format(*key, *figures))
    if args.crowd_seconds:
        print(f"\nThe viewer's peak with {CROWD} clients at once: {bench.crowd(args.crowd_seconds):.0f} MB")


if __name__ == "__main__":
    main()
