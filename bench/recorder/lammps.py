#!/usr/bin/python3
"""Measures how much `laggard run` with default flags slows an unmodified LAMMPS, in paired rounds.

The time is LAMMPS's own, of a Lennard-Jones liquid with 4,000 atoms on each rank. A shorter stretch before it
lets the tracer start.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from paired import Array, add_round_flags, application_cores, interval, run_rounds

INPUT = """
processors {ranks} 1 1
lattice fcc 0.8442
region box block 0 {cells} 0 10 0 10
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 4711
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
neigh_modify every 20 delay 0 check no
fix 1 all nve
run 300
run {steps}
"""


def loop_seconds(laggard: Path, folder: Path, cores: list[int], mode: str) -> Array:
    trace = folder / "run.lag"
    trace.unlink(missing_ok=True)
    tracer = [str(laggard), "run", "--out", str(trace), "--"] if mode == "traced" else []
    lammps = ["lmp", "-in", "input", "-log", "none"]
    launcher = ["taskset", "--cpu-list", ",".join(map(str, cores)), "mpirun.openmpi", "--allow-run-as-root",
                "--use-hwthread-cpus", "--bind-to", "none", "-n", str(len(cores))]
    printed = subprocess.run(tracer + launcher + lammps, cwd=folder, check=True, capture_output=True, text=True).stdout
    if tracer:
        info = json.loads(subprocess.check_output([laggard, "info", trace, "--json"]))
        if info["ranks"] != len(cores) or not info["steps"]:
            raise SystemExit("the run was not traced")
    return np.array(float(re.findall(r"Loop time of (\S+)", printed)[-1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_round_flags(parser)
    parser.add_argument("--steps", type=int, default=1500)
    options = parser.parse_args()
    cores, laggard = application_cores(options), options.build.resolve() / "laggard"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "input").write_text(INPUT.format(ranks=len(cores), cells=10 * len(cores), steps=options.steps))
        runs = run_rounds(options, ["plain", "traced"], lambda mode: loop_seconds(laggard, folder, cores, mode))
    plain, traced = np.array(runs["plain"]), np.array(runs["traced"])
    print(f"{len(cores)} ranks, {len(plain)} rounds; untraced {plain.min():.2f} to {plain.max():.2f} s;"
          f" slowdown {interval(100 * (traced / plain - 1), '%')}")


if __name__ == "__main__":
    main()
