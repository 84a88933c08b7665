#!/usr/bin/python3
"""If a function gets a second caller later, the tree gives its first caller 0 s, where that took 60% of the run.

Trigger: plain use. advect() calls kernel() throughout, and ice() does so from step 150 on.
CONTROL=1 calls ice() from the start.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void kernel(double seconds) { burn(seconds); }
__attribute__((noipa)) void advect(void) { kernel(0.030); __asm__ volatile(""); }
__attribute__((noipa)) void ice(void) { kernel(0.030); __asm__ volatile(""); }
int main(int c, char** v) {
  MPI_Init(&c, &v);
  for (int step = 0; step < 350; ++step) {
    advect();
    if (step >= (atoi(v[1]) ? 0 : 150)) ice();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}"""
)
run([*mpirun(2), "./app", str(int(CONTROL))])
tree = {of["name"]: of for of in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["tree"]}
seconds = tree["advect"]["inclusive_ns"] / 1e9 if "advect" in tree else None
verdict(
    seconds is None or seconds > 4,
    "advect to hold much of its 10.5 s, or to be no region",
    f"{seconds} s, and kernel under {tree['kernel']['parent']}",
)
