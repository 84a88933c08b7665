#!/usr/bin/python3
"""`mpirun -x LD_PRELOAD=` and `mpiexec -genv LD_PRELOAD=` get no trace, and `run` blames the program.

Trigger: `-x LD_PRELOAD=$TOOL` with TOOL empty. The same was mended for srun's --export and Open MPI's list, and
`-genv LD_PRELOAD ""` works.
CONTROL=1 names a library there.
"""
import os

from lib.programs import CONTROL, build, give_up, mpirun, run, verdict

setting, lost = "LD_PRELOAD=" + ("libm.so.6" if CONTROL else ""), []
for mpi, option in (("openmpi", "-x"), ("mpich", "-genv")):
    os.environ["MPI"] = mpi
    build("#include <mpi.h>\nint main() { MPI_Init(0, 0); burn(0.2); MPI_Barrier(MPI_COMM_WORLD); MPI_Finalize(); }")
    done = run([*mpirun(2), option, setting, "./app"], out=f"{mpi}.lag", must_succeed=False)
    if done.returncode:
        give_up(done.stderr)
    print(done.stderr)
    if not os.path.exists(f"{mpi}.lag"):
        lost.append(mpi)
verdict(not lost, "a trace under both launchers", f"none under {lost}" if lost else "both")
