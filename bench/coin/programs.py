"""The programs that coin.py can time. Each prepares its input in the working folder."""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent


@dataclass
class Program:
    command: list[str]
    step: str  # See steps.c for this and the next.
    step_calls: int = 1
    cycle: int = 1  # Its steps differ in length, and repeat after so many.
    threads: int = 1


def metronome(cores: int, steps: int) -> Program:
    subprocess.run(["mpicc.openmpi", "-O2", "-g", HERE / "metronome.c", "-o", "metronome"], check=True)
    return Program(["./metronome", str(steps)], "MPI_Barrier")


def lammps(cores: int, steps: int) -> Program:
    set_up = (HERE.parent / "recorder/liquid.lammps").read_text().split("\nrun")[0]
    Path("in.liquid").write_text(f"{set_up}\nrun {steps}\n")
    return Program(["lmp", "-in", "in.liquid", "-log", "none", "-var", "ranks", str(cores)],
                   "_ZN9LAMMPS_NS8Neighbor6decideEv", cycle=20)


PROGRAMS: dict[str, Callable[[int, int], Program]] = {"lammps": lammps, "metronome": metronome}
