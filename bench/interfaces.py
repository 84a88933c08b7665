#!/usr/bin/python3
"""Times every reader, export and Python call on whole traces, to find the one that scales worst.

    bench/interfaces.py build/laggard small.lag wide.lag long.lag

Each is a fresh process whose output goes to a pipe, unless it names a file. Exports and arrays take as many steps as
hold VALUES values, and the exported files are then replayed. It prints the wall time, the processor time, which a busy
machine disturbs least, and the largest process's peak memory.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

VALUES = 40_000_000
PERFETTO_VALUES = 1_000_000
COMMANDS = [
    "info {trace}", "verify {trace}", "verify {trace} --decode", "windows {trace}", "windows {trace} --json",
    "slowest {trace} --total", "slowest {trace} --total --json", "slowest {trace} {some}",
    "slowest {trace} {some} --json", "stragglers {trace}", "report {trace}", "diff {trace} {trace}",
    "export {trace} --ranks 1 --regions 0", "export {trace} {some} --format npy", "export {trace} {some} --format csv",
    "export {trace} {some} --format jsonl", "export {trace} {few} --format perfetto",
    "export {trace} {some} --out out.npy", "export {trace} {some} --out out.csv",
    "replay out.npy --out npy.lag", "replay out.csv --out csv.lag",
]
CALLS = [
    "info", "windows()", "summary(total=True)", "slowest(total=True)", "summary(slice({steps}))",
    "slowest(slice({steps}))", "region_tree()", "stragglers()", "report()", "values(slice({steps}))",
    "errors(slice({steps}))", "values(ranks=1, regions=0)",
]


def measure(words: list[str], folder: str, environment: dict[str, str]) -> str:
    start = time.monotonic()
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=folder,
                          env=os.environ | environment) as process:
        subprocess.run(["cat"], stdin=process.stdout, stdout=subprocess.DEVNULL, check=True)
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        return "failed"
    wall_seconds = time.monotonic() - start
    return f"{wall_seconds:7.2f} s {usage.ru_utime + usage.ru_stime:7.2f} s {usage.ru_maxrss / 1024:6.0f} MB"


def time_trace(laggard: Path, trace: Path, only: str, folder: str) -> None:
    info = json.loads(subprocess.check_output([laggard, "info", trace, "--json"]))
    ranks, regions = info["ranks"], len(info["regions"])
    print(f"{trace.name}: {ranks} ranks, {regions} regions, {info['steps']} steps")
    steps = max(1, VALUES // (ranks * regions))
    few_ranks = min(ranks, 256)
    few = f"--ranks 0-{few_ranks - 1} --steps 0-{PERFETTO_VALUES // (few_ranks * regions) - 1}"
    for text in (text for text in COMMANDS if only in text):
        words = text.format(trace="TRACE", some=f"--steps 0-{steps - 1}", few=few).split()
        figures = measure([str(laggard), *(str(trace) if word == "TRACE" else word for word in words)], folder, {})
        print(f"  {' '.join(word for word in words if word != 'TRACE'):56}", figures, flush=True)
    python = {"PYTHONPATH": str(laggard.parent / "python"), "OPENBLAS_NUM_THREADS": "1"}
    for call in (text.format(steps=steps) for text in CALLS if only in f"Python {text}"):
        program = f"import sys, laggard; laggard.open(sys.argv[1]).{call}"
        print(f"  Python {call:49}", measure([sys.executable, "-c", program, str(trace)], folder, python), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument("--only", default="", help="time only what has this text in it")
    arguments = parser.parse_args()
    for trace in arguments.traces:
        with tempfile.TemporaryDirectory() as folder:
            time_trace(arguments.laggard.resolve(), trace.resolve(), arguments.only, folder)


if __name__ == "__main__":
    main()
