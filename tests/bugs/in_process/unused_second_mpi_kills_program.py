#!/usr/bin/python3
"""A Python program that works by itself dies under `run`, if one of its modules is linked with another MPI.

Trigger: the program imports a module that is linked with Open MPI and never starts it, as a system's HDF5 or a
wheel may be. Then it runs a module that is linked with MPICH. The loader keeps the two apart. (CONTROL=1 does not
load the first module.)
"""
import os
import shutil
import sys

from lib.programs import CONTROL, build, call, figures, give_up, mpirun, run, verdict

os.environ["MPI"] = "mpich"

if not shutil.which("mpicc.openmpi") or not shutil.which("mpicc.mpich"):
    give_up("this needs both MPIs")
build(
    "#include <mpi.h>\nint is_parallel(void) { int begun; MPI_Initialized(&begun); return begun; }",
    "-shared",
    "-fPIC",
    out="files.so",
    compiler="mpicc.openmpi",
)
build(
    r"""
#include <mpi.h>
void solve(void) {
  int rank, sum; MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("= sum %d\n", sum);
  MPI_Finalize();
}""",
    "-shared",
    "-fPIC",
    out="solver.so",
)
first = "" if CONTROL else "ctypes.CDLL('./files.so'); "
command = [*mpirun(2), sys.executable, "-c", f"import ctypes; {first}ctypes.CDLL('./solver.so').solve()"]
alone = call(command)
if alone.returncode or figures(alone.stdout) != {"sum": 1}:
    give_up("the program fails by itself: " + alone.stderr)
done = run(command, must_succeed=False)
print(done.stderr[:600])
verdict(
    done.returncode == 0 and figures(done.stdout) == {"sum": 1},
    "status 0 and the sum 1, as without a tracer",
    f"status {done.returncode} and {figures(done.stdout)}",
)
