#!/usr/bin/python3
"""Times the answers on wide and long runs, through the command line, Python and the viewer.

    bench/answers.py build/laggard FOLDER [--traces wide widest day] [--cores 8] [--repeats 3]

It simulates the traces that FOLDER lacks, on all cores, and keeps them: `day` takes 9 GB. The first answer on a long
trace makes its sums, and is timed apart. Every repeat is a fresh process, with the files in the page cache.
"""

import argparse
import os
import statistics
import subprocess
import time
from pathlib import Path

from lengthen import lengthen
from queries import COLUMNS, ROWS, Bench, Viewer, wait_for_peak_mb

BRIEF = "--ranks 32768 --steps 2048 --expected-steps 43200"
TARGET = "--pattern tidewater --ranks 98304 --regions 100 --steps 512 --ring-rows 256"
# The flags of `simulate`, and the steps to which its blocks are then repeated.
TRACES = {
    "wide": (f"--pattern tidewater {BRIEF} --seed 7701", 0),
    "knapsack": (f"--pattern knapsack {BRIEF} --seed 7711", 0),
    "widest": (f"{TARGET} --seed 7702 --budget 100GB", 0),
    "half-day": (f"--pattern tidewater {BRIEF} --seed 7712", 43_200),
    "day": (f"{TARGET} --seed 7713 --budget 10GB --expected-steps 864000", 864_000),
    "million": ("--pattern tidewater --ranks 16 --steps 1000000 --seed 7714 --budget 10GB", 0),
    "real-day": ("--pattern tidewater --ranks 256 --regions 100 --steps 864000 --seed 7715 --budget 10GB", 0),
}
LONG_STEPS = 100_000


def make(laggard: Path, name: str, folder: Path) -> Path:
    path, short = folder / f"{name}.lag", folder / f"{name}-short.lag"
    flags, steps = TRACES[name]
    if not path.exists():
        subprocess.run([laggard, "simulate", *flags.split(), "--out", short if steps else path], check=True,
                       capture_output=True)
        if steps:
            lengthen(short, path, steps)
            short.unlink()
    return path


def time_report(bench: Bench, query: str) -> None:
    """Also notes when its exact sums came, if they come first."""
    start = time.monotonic()
    process = subprocess.Popen([bench.laggard, "report", bench.trace], stdout=subprocess.DEVNULL,
                               stderr=subprocess.PIPE, text=True)
    assert process.stderr
    if process.stderr.readline():
        bench.note((f"{query}, its exact sums", "command line"), time.monotonic() - start, 0)
    process.stderr.read()
    peak_mb = wait_for_peak_mb(process)
    bench.note((query, "command line"), time.monotonic() - start, peak_mb)


def time_viewer(bench: Bench) -> None:
    steps, ranks = bench.info["steps"], bench.info["ranks"]
    start = time.monotonic()
    viewer = Viewer(bench.laggard, bench.trace)
    try:
        viewer.get("run")
        column_steps, row_lanes = -(-steps // COLUMNS), -(-ranks // ROWS)
        viewer.get("picture", first_step=0, columns=-(-steps // column_steps), column_steps=column_steps,
                   first_lane=0, rows=-(-ranks // row_lanes), row_lanes=row_lanes, glance=1)
        bench.note(("first picture", "viewer"), time.monotonic() - start, 0)
        viewer.get("report")
        bench.note(("report", "viewer"), time.monotonic() - start, 0)
    finally:
        viewer.stop()


def time_trace(bench: Bench, repeats: int, only_report: bool) -> None:
    is_long = bench.info["steps"] >= LONG_STEPS and not only_report
    if is_long:
        bench.trace.with_suffix(".lag.sums").unlink(missing_ok=True)
        time_report(bench, "first report")
        bench.command("the other sums", "sums")
    for _ in range(repeats):
        time_report(bench, "report")
        if only_report:
            continue
        bench.python("report", "trace.report()")
        time_viewer(bench)
        if is_long:
            rank = bench.any("ranks")
            bench.command("worst stalls", "stragglers")
            bench.python("worst stalls", "trace.stragglers(top=20)")
            bench.command("weights", "export", "--format", "weights")
            bench.python("weights", "trace.weights()")
            bench.command("one rank's history", "history", "--ranks", rank)
            bench.python("one rank's history", f"trace.history({rank})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--traces", nargs="+", choices=TRACES, default=["wide", "widest", "day", "million"])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3, help="with 0 it only makes the traces")
    parser.add_argument("--only-report", action="store_true", help="on the command line, as any release can")
    args = parser.parse_args()

    laggard = args.laggard.resolve()
    args.folder.mkdir(parents=True, exist_ok=True)
    paths = [make(laggard, name, args.folder) for name in args.traces]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores:])
    print("| Trace | Answer | Through | Median s | Worst s | Peak MB |\n|---|---|---|---|---|---|")
    for path in paths if args.repeats else []:
        bench = Bench(laggard, path)
        time_trace(bench, args.repeats, args.only_report)
        for key, seconds in bench.seconds.items():
            print(f"| {path.stem} | {key[0]} | {key[1]} | {statistics.median(seconds):.2f} | {max(seconds):.2f} |",
                  f"{bench.peak_mb[key]:.0f} |" if bench.peak_mb[key] else "|", flush=True)


if __name__ == "__main__":
    main()
