#!/usr/bin/python3
"""Traces real programs in which nothing is planted, and prints each alert that they get.

    bench/alerts/healthy.py build/laggard FOLDER [--seconds 300] [--programs lammps meep openfoam]

It needs four free cores, and an `mpirun` that suits the programs. Each is killed when its time is up.
Their traces and logs stay in the folder. The exit status is 1 if there was an alert.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "names"))
from programs import PROGRAMS  # noqa: E402

OPEN_MPI = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}


def alerts_of(laggard: Path, name: str, folder: Path, seconds: int) -> list[str]:
    folder.mkdir(parents=True)
    program = PROGRAMS[name](folder)
    launch = ["mpirun", "--bind-to", "none", "-n", str(program.ranks), "timeout", "-s", "KILL", str(seconds)]
    variables = {**os.environ, **OPEN_MPI, "OMP_NUM_THREADS": str(program.threads), **program.variables}
    with open(folder / "log", "w") as log:
        subprocess.run([str(laggard), "run", "--", *launch, *program.command], cwd=folder, env=variables,
                       stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    report = json.loads(subprocess.check_output([laggard, "report", "--json", folder / "trace.lag"]))
    alerts = [alert["text"] for alert in report["alerts"]]
    print(f"{name}: {len(alerts)} alerts in {report['wall_ns'] / 1e9:.0f} s", *alerts, sep="\n  ", flush=True)
    return alerts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--programs", nargs="+", choices=PROGRAMS, default=["lammps", "meep", "openfoam"])
    options = parser.parse_args()
    sys.exit(any([alerts_of(options.laggard.resolve(), name, options.folder / name, options.seconds)
                  for name in options.programs]))


if __name__ == "__main__":
    main()
