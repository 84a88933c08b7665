#!/usr/bin/python3
"""Gives the processor time that all of `laggard run` takes while a command runs, as a share of that run.

With no spare core and short steps, a balanced program loses at most that much to the tracer's processes: less where
they work at the same moment. The run counts from the first to the last line of its output that match --mark. What the
tracer costs inside the ranks comes on top. `turns.py --spare-cores 1` measures that, and counts nothing twice.
"""

import argparse
import collections
import contextlib
import re
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from paired import check_traced, under_tracer


def ms_by_thread(run: psutil.Process) -> dict[tuple[str, int], float]:
    """The kernel's count includes the time that it spent for them."""
    times = {}
    for process in [run, *run.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess, OSError):
            for thread in process.threads() if process.name() == "laggard" else []:
                role = process.cmdline()[1] + ("" if thread.id == process.pid else "'s other threads")
                counts = Path(f"/proc/{process.pid}/task/{thread.id}/schedstat").read_text()
                times[role, thread.id] = int(counts.split()[0]) / 1e6
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--mark", required=True, help="a regular expression")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    laggard = options.build.resolve() / "laggard"
    with tempfile.TemporaryDirectory() as scratch:
        trace = Path(scratch) / "run.lag"
        with psutil.Popen(under_tracer(laggard, trace) + options.command, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as run:
            marks = [(time.monotonic(), ms_by_thread(run)) for line in run.stdout if re.search(options.mark, line)]
        check_traced(laggard, trace)
    (start, before), *_, (end, after) = marks
    rates: dict[str, float] = collections.defaultdict(float)
    for (role, thread), ms in after.items():
        rates[role] += (ms - before.get((role, thread), 0)) / (end - start)
    print(f"{sum(rates.values()) / 10:.2f}% of {end - start:.1f} s; ms a second:",
          ", ".join(f"{role} {rate:.2f}" for role, rate in rates.items()))


if __name__ == "__main__":
    main()
