#!/usr/bin/python3
"""Behind another profiling tool, what a program does in MPI_Finalize's callbacks is missing, with no gap.

Trigger: the program is linked with a tool that reports in MPI_Finalize, as Darshan does, and a callback writes for 1 s.
CONTROL=1 has no tool.
"""
from pathlib import Path

from lib.programs import CONTROL, SOURCE, WORK, build, mpirun, of_kind, run, seconds, verdict

build(Path(SOURCE, "tests/programs/reporting_tool.c").read_text(), "-shared", "-fPIC", out="tool.so")
build(
    r"""
#include <mpi.h>
int flush_output(MPI_Comm self, int key, void* value, void* state) { burn(1); return 0; }
int main(int c, char** v) {
  int key;
  MPI_Init(&c, &v);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, flush_output, &key, 0);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, 0);
  for (int step = 0; step < 10; ++step) { MPI_Barrier(MPI_COMM_WORLD); burn(0.002); MPI_Pcontrol(1); }
  return MPI_Finalize();
}""",
    *([] if CONTROL else ["-Wl,--no-as-needed", f"{WORK}/tool.so"]),
)
print(run([*mpirun(1), "./app"]).stderr)
worked = of_kind(seconds(0), "work")
verdict(worked > 0.95, "over 1 s of work", f"{worked:.2f} s")
