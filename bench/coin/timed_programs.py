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


def gromacs(cores: int, steps: int) -> Program:
    """Water with PME, on ranks of up to four OpenMP threads."""
    Path("topol.top").write_text(
        '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n[ system ]\nwater\n[ molecules ]\n')
    Path("md.mdp").write_text(f"nsteps={steps}\ndt=0.001\ncoulombtype=PME\ntcoupl=v-rescale\ntc-grps=System\n"
                              "tau-t=0.1\nref-t=300\nnstlog=0\nnstenergy=0\n")
    subprocess.run(f"gmx solvate -cs spc216.gro -box {cores * 0.7} 6 6 -o water.gro -p topol.top && "
                   "gmx grompp -f md.mdp -c water.gro -maxwarn 3", shell=True, check=True, capture_output=True)
    return Program(["gmx_mpi", "mdrun", "-dlb", "no", "-notunepme", "-npme", "0", "-pin", "off", "-nstlist", "20"],
                   "_Z9dd_move_fP12gmx_domdec_tPN3gmx20ForceWithShiftForcesEP13gmx_wallcycle", cycle=20,
                   threads=min(4, cores // 2))


def meep(cores: int, steps: int) -> Program:
    """Light in a waveguide."""
    Path("guide.ctl").write_text(f"""(set! geometry-lattice (make lattice (size {2 * cores} 4 4)))
(set! geometry (list (make block (center 0) (size infinity 1 1) (material (make medium (epsilon 4))))))
(set! sources (list (make source (src (make continuous-src (frequency 0.3))) (component Ez) (center 0))))
(set! pml-layers (list (make pml (thickness 1))))
(set! resolution 12)
(run-until {steps / 24})
""")
    return Program(["meep", "guide.ctl"], "_ZN4meep6fields4stepEv")


PROGRAMS: dict[str, Callable[[int, int], Program]] = {
    "lammps": lammps, "metronome": metronome, "gromacs": gromacs, "meep": meep}
