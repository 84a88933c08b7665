#!/usr/bin/python3
"""If one program of a coupled `srun A : B` is given a preloaded tool, the other's ranks are not traced.

Trigger: `srun -n1 ./ocean : -n1 --export=ALL,LD_PRELOAD=TOOL ./ice`, with unmodified MPI programs. The programs
here only say whether they have the MPI library.
CONTROL=1 gives the tool to both.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    tool, program = "--export=ALL,LD_PRELOAD=libm.so.6", "grep -c -m1 liblaggard_mpi /proc/self/maps"
    srun = f"srun -N1 -n1 {tool if CONTROL else ''} {program} : -N1 -n1 {tool} {program}"
    need(site.job_ends(site.sbatch("-N2 --ntasks-per-node=1", f"$L run -- {srun} > has")), "the job did not end")
    has = Path("has").read_text().split()
    need(len(has) == 2, "the programs did not run: " + Path("job.out").read_text())
    return has == ["1", "1"], f"expected liblaggard_mpi in both programs; it is in {has.count('1')}"


main(scenario, hosts=2)
