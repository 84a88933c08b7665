#!/usr/bin/python3
"""Follows the report's advice on two adaptive programs, and compares what it saves with what was promised.

    bench/advice/follow.py build [--ranks 4] [--rounds 3] [--programs eddy lammps]

Each program runs without balancing, with the exported weights, with the advised interval and with a range of others.
The advice is then taken once more from the run that followed it, which shows what a rebalance costs. The settings
take turns, and each one's time is its shortest. It needs Open MPI, p4est, LAMMPS and a core for each rank.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

HERE = Path(__file__).resolve().parent


def call(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode != 0 or "run" in words and "laggard: wrote" not in done.stderr:
        sys.exit(f"{' '.join(map(str, words))}\n{done.stderr}")
    return done.stdout


@dataclass
class Program:
    command: list[object]
    steps: int
    intervals: list[int]
    every: Callable[[int], list[object]]  # The arguments that rebalance so often.
    weighted: Callable[[Path], list[object]]  # Those that partition by a file of weights.


def eddy(build: Path, folder: Path) -> Program:
    source = HERE.parent.parent
    call("mpicc.openmpi", "-O2", source / "examples" / "eddy.c", "-I", source / "include", "-L", build,
         "-llaggard_mpi", "-llaggard", f"-Wl,-rpath,{build}", "-lp4est", "-lsc", "-lm", "-o", folder / "eddy")
    return Program([folder / "eddy", "--steps=600"], 600, [10, 20, 50, 100],
                   lambda steps: [f"--repartition={steps}"], lambda path: [f"--weights={path}"])


def lammps(build: Path, folder: Path) -> Program:
    def cuts(path: Path) -> list[object]:
        """Each rank's weight is spread evenly over its slice, and the slices are cut anew into equal weights."""
        sums = np.append(0, np.loadtxt(path).cumsum())
        shares = np.linspace(0, 1, len(sums))
        return ["-var", "cuts", " ".join(f"{cut:.4f}" for cut in np.interp(shares, sums / sums[-1], shares)[1:-1])]

    return Program(["lmp", "-in", HERE / "drift.lammps", "-log", "none"], 1000, [5, 20, 50, 200],
                   lambda steps: ["-var", "every", steps], cuts)


class Trial:
    def __init__(self, program: Program, args: argparse.Namespace, folder: Path) -> None:
        self.program, self.args, self.folder = program, args, folder
        self.reader = args.reader or args.build / "laggard"
        self.reports: dict[str, list[dict[str, Any]]] = {}

    def run(self, name: str, words: list[object]) -> None:
        reports = self.reports.setdefault(name, [])
        trace = self.folder / f"{name}-{len(reports)}.lag"
        call(self.args.build / "laggard", "run", "--out", trace, "--", "mpirun.openmpi", "--allow-run-as-root",
             "--oversubscribe", "--bind-to", "none", "-n", self.args.ranks, *self.program.command, *words)
        reports.append({"trace": trace, **json.loads(call(self.reader, "report", trace, "--json"))})

    def fastest(self, name: str) -> dict[str, Any]:
        return min(self.reports[name], key=lambda report: float(report["wall_ns"]))

    def seconds(self, name: str) -> float:
        return float(self.fastest(name)["wall_ns"] / 1e9)

    def advice(self, name: str) -> tuple[int, float]:
        """The interval in the program's own steps, or 0 for no change, and the seconds that it is to save."""
        report = self.fastest(name)
        remedies = report["remedies"] or {"text": "", "interval_steps": 0, "saved_ns": 0}
        print(f"  The report on '{name}' says: {remedies['text']}")
        steps = (remedies["interval_steps"] or 0) * self.program.steps / report["steps"]
        return round(steps), remedies["saved_ns"] / 1e9

    def run_rounds(self, settings: dict[str, list[object]]) -> None:
        for _ in range(self.args.rounds):
            for name, words in settings.items():
                self.run(name, words)

    def follow(self) -> None:
        program, weights = self.program, self.folder / "ranks.weights"
        self.run_rounds({"none": []})
        first, promise = self.advice("none")
        remedies = self.fastest("none")["remedies"]
        ends = [f"{remedies[end] / 1e9:.2f}" for end in ("spot_weights_ns", "weights_ns") if remedies[end] is not None]
        promises = {"weights": " to ".join(ends), f"every {first}": f"{promise:.2f}"}
        call(self.args.build / "laggard", "export", self.fastest("none")["trace"], "--out", weights)
        self.run_rounds({"weights": program.weighted(weights),
                         **{f"every {steps}": program.every(steps) for steps in sorted({first, *program.intervals})}})
        second = self.advice(f"every {first}")[0] or first
        if f"every {second}" not in self.reports:
            self.run_rounds({f"every {second}": program.every(second)})
        saved = {name: self.seconds("none") - self.seconds(name) for name in self.reports}
        for name, seconds in saved.items():
            walls = [report["wall_ns"] / 1e9 for report in self.reports[name]]
            told = f", promised {promises[name]} s" if name in promises else ""
            print(f"  {name:10} took {min(walls):.2f} to {max(walls):.2f} s and saved {seconds:.2f} s{told}")
        best = max(seconds for name, seconds in saved.items() if name.startswith("every"))
        print(f"  Of the best interval's saving, the first advice ({first}) gave {saved[f'every {first}'] / best:.0%}, "
              f"and the second ({second}) {saved[f'every {second}'] / best:.0%}.")


def main() -> None:
    programs = {"eddy": eddy, "lammps": lammps}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("build", type=lambda path: Path(path).resolve())
    parser.add_argument("--reader", type=Path, help="another build's laggard, to give the advice")
    parser.add_argument("--ranks", type=int, default=min(len(os.sched_getaffinity(0)), 4))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--programs", nargs="+", choices=programs, default=list(programs))
    parser.add_argument("--keep", type=Path, help="a folder for the traces")
    args = parser.parse_args()
    for name in args.programs:
        with tempfile.TemporaryDirectory() as scratch:
            folder = (args.keep or Path(scratch)).resolve() / name
            folder.mkdir()
            print(f"{name} on {args.ranks} ranks", flush=True)
            Trial(programs[name](args.build, folder), args, folder).follow()


if __name__ == "__main__":
    main()
