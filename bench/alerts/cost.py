#!/usr/bin/python3
"""Prints the processor time of the aggregators of a simulated run that keeps a real pace.

    bench/alerts/cost.py build/laggard [--ranks 8192] [--steps-per-second 1] [--seconds 64]

The time is read over the given seconds, after the run's start. To see what alerts add, run it again with a build in
which `Aggregator` gives its `OwnedNodes` no alerts.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

START_SECONDS = 8


def family_of(pid: int) -> list[int]:
    children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir()
                for child in (task / "children").read_text().split()]
    return [pid, *(member for child in children for member in family_of(child))]


def aggregators_ns(pid: int) -> int:
    # The kernel's clock of a whole process, which also has the threads that have ended.
    return sum(time.clock_gettime_ns(~member << 3 | 2) for member in family_of(pid)
               if Path(f"/proc/{member}/cmdline").read_text().split("\0")[1] == "aggregator")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("--ranks", type=int, default=8192)
    parser.add_argument("--steps-per-second", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=64)
    options = parser.parse_args()
    steps = (options.seconds + 2 * START_SECONDS) * options.steps_per_second
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen(
            [options.laggard, "simulate", "--pattern", "tidewater", f"--ranks={options.ranks}", f"--steps={steps}",
             f"--steps-per-second={options.steps_per_second}", f"--out={folder}/t.lag"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        time.sleep(START_SECONDS)
        before = aggregators_ns(run.pid)
        time.sleep(options.seconds)
        spent_ns = aggregators_ns(run.pid) - before
    print(f"{options.ranks} ranks at {options.steps_per_second} steps/s: the aggregators took "
          f"{spent_ns / 1e3 / options.seconds * 1024 / options.ranks:.0f} us a second for each 1,024 ranks")


if __name__ == "__main__":
    main()
