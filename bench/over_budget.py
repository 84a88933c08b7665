#!/usr/bin/python3
"""Replays timings under budgets that they do not fit, and says what was spent and what was lost.

    bench/over_budget.py build/laggard TIMINGS.npy --wait-regions LIST --bytes-a-step 23148 1500

The allowance is the pace's 90% of those bytes. Errors are of single steps, as `export --each-step` gives them, or as
even shares of their windows in a release without it. They are shares of each step's maximum.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

PLANNED_STEPS = 43_200
PACED_SHARE = 0.9


def single_steps(laggard: str, trace: Path, widths: list[int]) -> Any:
    """Each step's plane, in order."""
    shares_out = "--each-step" in subprocess.check_output([laggard, "export", "--help"], text=True)
    export = trace.with_suffix(".npy")
    subprocess.run([laggard, "export", trace, "--out", export, *["--each-step"] * shares_out], check=True,
                   stderr=subprocess.DEVNULL)
    planes = np.load(export, mmap_mode="r")
    return planes if shares_out else (plane / width for plane, width in zip(planes, widths) for _ in range(width))


def measure(laggard: str, timings: str, truth: NDArray[Any], flags: list[str], step_bytes: int, trace: Path) -> str:
    subprocess.run([laggard, "replay", timings, "--budget", str(step_bytes * PLANNED_STEPS), "--expected-steps",
                    str(PLANNED_STEPS), "--verify", "--out", trace, *flags], check=True, capture_output=True)
    windows = [json.loads(line) for line in subprocess.check_output([laggard, "windows", trace, "--json"]).splitlines()]
    widths = [window["steps"] for window in windows]
    squares = [np.mean(((plane - true) / max(true.max(), 1)) ** 2)
               for plane, true in zip(single_steps(laggard, trace, widths), truth)]
    bounds = [window.get("region_errors", {"": window.get("region_error")}).values() for window in windows]
    kept = np.average([np.mean([bound == 0.1 for bound in own]) for own in bounds], weights=widths)
    loosest = max(window.get("region_error") or np.inf for window in windows)
    listed = np.average([window.get("step_lists", False) for window in windows], weights=widths)
    spent = trace.stat().st_size / len(truth)
    return (f"{spent:10.0f} {spent / step_bytes / PACED_SHARE:9.1%} {len(windows):7} {listed:10.0%} {loosest:13.0%} "
            f"{kept:14.0%} {np.sqrt(np.mean(squares)):9.3%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard")
    parser.add_argument("timings")
    parser.add_argument("--wait-regions")
    parser.add_argument("--bytes-a-step", type=int, nargs="+", default=[10**9 // PLANNED_STEPS])
    arguments = parser.parse_args()
    truth = np.load(arguments.timings, mmap_mode="r")
    flags = ["--wait-regions", arguments.wait_regions] if arguments.wait_regions else []
    print("  Budget Bytes/step Allowance Windows Step lists Loosest bound Regions at 10% RMS error")
    for step_bytes in arguments.bytes_a_step:
        with tempfile.TemporaryDirectory() as folder:
            figures = measure(arguments.laggard, arguments.timings, truth, flags, step_bytes, Path(folder) / "t.lag")
        print(f"{step_bytes:8} {figures}", flush=True)


if __name__ == "__main__":
    main()
