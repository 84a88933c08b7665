#!/usr/bin/python3
"""Holds the hardest cases against the limits of 10 µs a call and 1% of a run, and fails if any passes one.

It needs four quiet cores. bench/coin does the same for a real program on all cores.
"""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Callable

from paired import check_traced, under_tracer

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]


def script_passes(name: str, build: Path) -> bool:
    bugs = SOURCE / "tests/bugs"
    command = [bugs / "call_cost" / name, build / "laggard"]
    return subprocess.run(command, env={**os.environ, "PYTHONPATH": str(bugs)}).returncode == 0


def naming_is_quick(build: Path) -> bool:
    subprocess.run(["cc", "-O2", f"-I{SOURCE}/include", HERE / "many_regions.c", f"-L{build}", f"-Wl,-rpath,{build}",
                    "-llaggard"], check=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as rings:
        text = subprocess.check_output(["./a.out", "1024", "40"], env={"LAGGARD_RINGS": rings}, text=True)
    print(*text.splitlines()[:3], sep="\n")
    return max(map(int, re.findall(r"99% (\d+) ns", text))) <= 10_000


def seconds_of(laggard: Path) -> float:
    ns = 0
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            if (task / "exe").readlink() == laggard:
                ns += int((task / "schedstat").read_text().split()[0])
    return ns / 1e9


def passing_threads_are_cheap(build: Path) -> bool:
    """As if the program waited for all of the tracer's time."""
    subprocess.run(["mpicc.openmpi", "-O2", "-g", HERE / "passing_threads.c"], check=True)
    laggard, trace = build / "laggard", Path("run.lag")
    command = [*under_tracer(laggard, trace), "mpirun.openmpi", "--allow-run-as-root", "--bind-to", "none", "-n", "2"]
    with subprocess.Popen([*command, "./a.out"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        (start, before), (end, after) = [(time.monotonic(), seconds_of(laggard))
                                         for line in process.stdout or [] if line == b"mark\n"]
    check_traced(laggard, trace)
    percent = 100 * (after - before) / (end - start)
    print(f"the tracer took {percent:.2f}% of a core, after {before:.2f} s in the first third")
    return percent <= 1


CASES: dict[str, Callable[[Path], bool]] = {
    "cold": partial(script_passes, "cold_calls_over_10_us.py"),
    "naming": naming_is_quick,
    "polling": partial(script_passes, "polling_loses_over_1_percent.py"),
    "threads": passing_threads_are_cheap,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    options = parser.parse_args()
    build = options.build.resolve()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        over = [case for case in options.cases if not CASES[case](build)]
    if over:
        raise SystemExit(f"over a limit: {', '.join(over)}")


if __name__ == "__main__":
    main()
