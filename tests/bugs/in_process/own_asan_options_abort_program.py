#!/usr/bin/python3
"""A program that is built with the address sanitizer aborts under `run` if its script sets ASAN_OPTIONS.

Trigger: the job's script has `export ASAN_OPTIONS=detect_leaks=0`, which MPI programs need (CONTROL=1 sets it
outside `run`).
"""
import os

from lib.programs import CONTROL, build, call, give_up, mpirun, run, verdict

build(
    "#include <mpi.h>\nint main(int c, char** v) { MPI_Init(&c, &v); burn(0.1); MPI_Finalize(); }", "-fsanitize=address"
)
command = ["sh", "-c", ("" if CONTROL else "export ASAN_OPTIONS=detect_leaks=0; ") + " ".join(mpirun(2)) + " ./app"]
if CONTROL:
    os.environ["ASAN_OPTIONS"] = "detect_leaks=0"
if call(command).returncode:
    give_up("the program fails by itself")
done = run(command, must_succeed=False)
print(done.stderr[:300])
verdict(done.returncode == 0, "status 0, as without a tracer", f"status {done.returncode}")
