#!/usr/bin/python3
"""Measures how much `laggard run` with default flags slows an unmodified LAMMPS, in paired rounds.

The first steps, beside which the tracer starts, and the later ones are timed by LAMMPS itself. The whole command
also includes writing the trace and the answer, after LAMMPS has ended.
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from paired import (Array, add_round_flags, application_cores, check_traced, interval, on_cores, run_rounds,
                    under_tracer)

INPUT = Path(__file__).with_name("liquid.lammps")


def seconds(command: list[str], laggard: Path, trace: Path, mode: str) -> Array:
    """Those of the first steps, of the later ones, and of the whole command."""
    tracer = under_tracer(laggard, trace) if mode == "traced" else []
    start = time.monotonic()
    printed = subprocess.run(tracer + command, check=True, capture_output=True, text=True).stdout
    whole = time.monotonic() - start
    if tracer:
        check_traced(laggard, trace)
    return np.array([*map(float, re.findall(r"Loop time of (\S+)", printed)), whole])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_round_flags(parser)
    parser.add_argument("--early-steps", type=int, default=300)
    parser.add_argument("--steps", type=int, default=1200, help="after the early ones")
    options = parser.parse_args()
    cores, laggard = application_cores(options), options.build.resolve() / "laggard"
    command = on_cores(cores) + [str(word) for word in (
        "mpirun.openmpi", "--allow-run-as-root", "--use-hwthread-cpus", "--bind-to", "none", "-n", len(cores),
        "lmp", "-in", INPUT, "-log", "none",
        "-var", "ranks", len(cores), "-var", "early", options.early_steps, "-var", "steps", options.steps)]
    with tempfile.TemporaryDirectory() as scratch:
        trace = Path(scratch) / "run.lag"
        runs = run_rounds(options, ["plain", "traced"], lambda mode: seconds(command, laggard, trace, mode))
    plain, traced = np.array(runs["plain"]).T, np.array(runs["traced"]).T
    print(f"{len(cores)} ranks, {plain.shape[1]} rounds")
    print(f"  the first {plain[0].mean():.1f} s: {interval(1e3 * (traced[0] - plain[0]), ' ms')}")
    print(f"  the next {plain[1].min():.2f} to {plain[1].max():.2f} s:"
          f" {interval(100 * (traced[1] / plain[1] - 1), '%')}")
    print(f"  the whole command: {interval(1e3 * (traced[2] - plain[2]), ' ms')}")


if __name__ == "__main__":
    main()
