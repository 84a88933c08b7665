#!/usr/bin/python3
"""Compares the saving that `report` predicts with that of making the fix, on real programs.

It needs Open MPI, LAMMPS (`lmp`), p4est and four idle cores.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
MPIRUN = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "4"]
BALANCE = "fix balance all balance 100 1.05 shift x 10 1.05\n"


def report(laggard: Path, folder: Path, command: list[str]) -> dict[str, Any]:
    """Runs the command with each rank on a core of its own."""
    cores = " ".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    pinned = ["bash", "-c", f'cores=({cores}); exec taskset -c ${{cores[$OMPI_COMM_WORLD_RANK]}} "$@"', "bash"]
    trace = folder / "run.lag"
    trace.unlink(missing_ok=True)
    subprocess.run([str(laggard), "run", "--out", str(trace), "--", *MPIRUN, *pinned, *command], cwd=folder,
                   check=True, capture_output=True)
    answer: dict[str, Any] = json.loads(subprocess.check_output([laggard, "report", trace, "--json"]))
    return answer


def compare(name: str, before: dict[str, Any], after: dict[str, Any]) -> None:
    finding = before["findings"][0]
    saved_ns = before["wall_ns"] - after["wall_ns"]
    print(f"{name}: {finding['kind']} on {finding['ranks']}, predicted {finding['lost_ns'] / 1e9:.2f} s, "
          f"saved {saved_ns / 1e9:.2f} s of {before['wall_ns'] / 1e9:.2f} s ({finding['lost_ns'] / saved_ns - 1:+.0%})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    build = parser.parse_args().build.resolve()
    laggard = build / "laggard"
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        setup, _, _ = (ROOT / "examples/slab.lammps").read_text().rpartition("\nrun")
        (folder / "fixed.in").write_text(f"{setup}\nrun 800\n")
        (folder / "balanced.in").write_text(f"{setup}\n{BALANCE}run 800\n")
        lammps = ["lmp", "-log", "none", "-in"]
        balanced = report(laggard, folder, [*lammps, "balanced.in"])
        compare("LAMMPS, fix balance", report(laggard, folder, [*lammps, "fixed.in"]), balanced)

        core = str(sorted(os.sched_getaffinity(0))[1])
        with subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) as loop:
            try:
                shared = report(laggard, folder, [*lammps, "balanced.in"])
            finally:
                loop.kill()
        compare("LAMMPS, a shared core", shared, balanced)

        subprocess.run(["mpicc.openmpi", "-O2", str(ROOT / "examples/eddy.c"), f"-I{ROOT}/include", f"-L{build}",
                        f"-Wl,-rpath,{build}", "-llaggard_mpi", "-llaggard", "-lp4est", "-lsc", "-lm", "-o", "eddy"],
                       cwd=folder, check=True)
        compare("eddy, --repartition", report(laggard, folder, ["./eddy"]),
                report(laggard, folder, ["./eddy", "--repartition"]))


if __name__ == "__main__":
    main()
