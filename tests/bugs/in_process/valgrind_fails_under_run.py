#!/usr/bin/python3
"""A program that is clean under valgrind gets a memory error from the MPI library, and so fails under `run`.

Trigger: `mpiexec valgrind --error-exitcode=9 ./app`, as in a test suite. Without that flag the error is only
printed.
CONTROL=1 gives --no-mpi.
"""
import os

from lib.programs import CONTROL, build, call, give_up, mpirun, run, verdict

os.environ["MPI"] = "mpich"
build("#include <mpi.h>\nint main() { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD); MPI_Finalize(); }")
command = [*mpirun(1), "valgrind", "-q", "--error-exitcode=9", "./app"]
if (alone := call(command)).returncode:
    give_up(alone.stderr)
done = run(command, *(["--no-mpi"] if CONTROL else []), must_succeed=False)
print(done.stderr)
verdict(done.returncode == 0, "status 0, as without `run`", done.returncode)
