#!/usr/bin/python3
"""A serial tool in the job's script takes the trace file, and the parallel run goes to NAME.launch2.lag.

Trigger: the script first runs, with no launcher, a tool that calls Open MPI's MPI_Init (CONTROL=1: one without
MPI). With STUB=1 the tool has shared stubs for MPI instead, as sequential MUMPS has.
"""
import os

from lib.programs import CONTROL, WORK, build, mpirun, rows, run, verdict

TOOL = (
    "int MPI_Init(int*, char***), MPI_Finalize(void);\nint main() { MPI_Init(0, 0); usleep(200000); MPI_Finalize(); }"
)
build(TOOL)
if CONTROL:
    build("int main() { usleep(200000); }", out="mesher", compiler="cc")
elif os.environ.get("STUB") == "1":
    build(
        "int MPI_Init(int* c, char*** v) { return 0; }\nint MPI_Finalize(void) { return 0; }",
        "-shared",
        "-fPIC",
        out="libmpiseq.so",
        compiler="cc",
    )
    build(TOOL, "-L.", "-lmpiseq", "-Wl,-rpath," + WORK, out="mesher", compiler="cc")
else:
    build(TOOL, out="mesher")
done = run(["sh", "-c", "./mesher && " + " ".join(mpirun(2)) + " ./app"])
print(*(line for line in done.stderr.splitlines() if "wrote" in line), sep="\n")
ranks = len({row["rank"] for row in rows()})
verdict(ranks == 2, "the parallel program's 2 ranks in t.lag", f"{ranks}")
