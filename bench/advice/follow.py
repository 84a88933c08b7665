#!/usr/bin/python3
"""Follows the report's advice on real programs, and compares what it saves with what was promised.

    bench/advice/follow.py build [--ranks 4] [--rounds 3] [--programs eddy lammps_slab gromacs ...]

Each program runs without balancing, with the exported weights and, if it can rebalance, with the advised interval and
a range of others. The advice is then taken once more from the run that followed it, which shows what a rebalance costs.
The settings take turns, and each one's time is its shortest. It needs Open MPI, p4est, LAMMPS, GROMACS, Meep for Python
and a core for each rank.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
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
    plain: list[object] = field(default_factory=list)  # Those for no balancing.


def eddy(build: Path, folder: Path) -> Program:
    source = HERE.parent.parent
    call("mpicc.openmpi", "-O2", source / "examples" / "eddy.c", "-I", source / "include", "-L", build,
         "-llaggard_mpi", "-llaggard", f"-Wl,-rpath,{build}", "-lp4est", "-lsc", "-lm", "-o", folder / "eddy")
    return Program([folder / "eddy", "--steps=600"], 600, [10, 20, 50, 100],
                   lambda steps: [f"--repartition={steps}"], lambda path: [f"--weights={path}"])


def cuts(path: Path) -> list[float]:
    """Each rank's weight is spread evenly over its slice, and the slices are cut anew into equal weights."""
    sums = np.append(0, np.loadtxt(path).cumsum())
    shares = np.linspace(0, 1, len(sums))
    return [round(cut, 4) for cut in np.interp(shares, sums / sums[-1], shares)[1:-1]]


def lammps(script: str, steps: int, intervals: list[int]) -> Program:
    return Program(["lmp", "-in", HERE / script, "-log", "none"], steps, intervals,
                   lambda steps: ["-var", "every", steps],
                   lambda path: ["-var", "cuts", " ".join(map(str, cuts(path)))])


def gromacs(folder: Path, ranks: int) -> Program:
    """Solid argon fills five eighths of a long box."""
    side, cells, steps = 0.53, (50, 10, 10), 4000
    corners = np.indices(cells).reshape(3, -1).T[:, None]
    places = ((corners + np.array([[0, 0, 0], [0, 1, 1], [1, 0, 1], [1, 1, 0]]) / 2 + 0.25) * side).reshape(-1, 3)
    atoms = "".join(f"{n:5}AR      AR{n:5}{x:8.3f}{y:8.3f}{z:8.3f}\n" for n, (x, y, z) in enumerate(places, 1))
    box = np.array(cells) * side * [8 / 5, 1, 1]
    (folder / "argon.gro").write_text(f"argon\n{len(places)}\n{atoms}{box[0]} {box[1]} {box[2]}\n")
    (folder / "argon.top").write_text(
        "[defaults]\n1 2\n[atomtypes]\nAR 39.948 0 A 0.3405 0.996\n[moleculetype]\nAR 0\n[atoms]\n1 AR 1 AR AR 1 0\n"
        f"[system]\nargon\n[molecules]\nAR {len(places)}\n")
    (folder / "argon.mdp").write_text(f"nsteps={steps}\ndt=0.005\ngen-vel=yes\ngen-temp=60\ngen-seed=1\n")
    call("gmx", "grompp", "-f", folder / "argon.mdp", "-c", folder / "argon.gro", "-p", folder / "argon.top",
         "-o", folder / "argon.tpr", "-po", folder / "used.mdp")
    return Program(["gmx_mpi", "-nobackup", "mdrun", "-deffnm", folder / "argon", "-ntomp", 1, "-pin", "off",
                    "-noconfout", "-dd", ranks, 1, 1, "-dlb", "no"], steps, [], lambda steps: [],
                   lambda path: ["-ddcsx", " ".join(map(str, np.diff([0, *cuts(path), 1])))])


def meep(what: str, ranks: int) -> Program:
    return Program(["/usr/bin/python3", HERE / "strip.py", what], 15_000, [], lambda steps: [],
                   lambda path: [*cuts(path)], [cut / ranks for cut in range(1, ranks)])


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
        self.run_rounds({"first": program.plain})
        report = self.fastest("first")
        print("", report["headline"], *(finding["text"] for finding in report["findings"]), sep="\n  ")
        first, promise = self.advice("first")
        remedies = report["remedies"] or {}
        ends = [f"{remedies[end] / report['wall_ns']:.0%}" for end in ("spot_weights_ns", "weights_ns")
                if remedies.get(end) is not None]
        promises = {"weights": " to ".join(ends), f"every {first}": f"{promise / self.seconds('first'):.0%}"}
        call(self.args.build / "laggard", "export", report["trace"], "--out", weights)
        intervals = sorted({first, *program.intervals} - {0}) if program.intervals else []
        self.run_rounds({"none": program.plain, "weights": program.weighted(weights),
                         **{f"every {steps}": program.every(steps) for steps in intervals}})
        second = (self.advice(f"every {first}")[0] or first) if first in intervals else 0
        if second and second not in intervals:
            self.run_rounds({f"every {second}": program.every(second)})
        saved = {name: 1 - self.seconds(name) / self.seconds("none") for name in self.reports}
        for name, share in saved.items():
            walls = ", ".join(f"{report['wall_ns'] / 1e9:.2f}" for report in self.reports[name])
            told = f", promised {promises[name]}" if name in promises else ""
            print(f"  {name:10} took {walls} s and saved {share:.0%}{told}")
        if second:
            best = max(share for name, share in saved.items() if name.startswith("every"))
            print(f"  Of the best interval's saving, the first advice ({first}) gave "
                  f"{saved[f'every {first}'] / best:.0%}, and the second ({second}) "
                  f"{saved[f'every {second}'] / best:.0%}.")


def main() -> None:
    programs: dict[str, Callable[[Path], Program]] = {
        "eddy": lambda folder: eddy(args.build, folder),
        "lammps_drift": lambda folder: lammps("drift.lammps", 1000, [5, 20, 50, 200]),
        "lammps_slab": lambda folder: lammps("slab.lammps", 1000, []),
        "gromacs": lambda folder: gromacs(folder, args.ranks),
        "meep_monitor": lambda folder: meep("monitor", args.ranks),
        "meep_metal": lambda folder: meep("metal", args.ranks)}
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
            Trial(programs[name](folder), args, folder).follow()


if __name__ == "__main__":
    main()
