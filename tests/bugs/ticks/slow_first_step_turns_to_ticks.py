#!/usr/bin/python3
"""A rank that is slow in its first step costs the run most of its steps, and the slow step is priced at nothing.

Four ranks of an unmodified program each end 600 steps of 20 ms with MPI_Pcontrol, and wait for nobody. Rank 1 takes 9 s
more in step 0. The run turns to ticks until the others have finished, so only about 175 steps of rank 1 alone are kept.
`report` gives a load balance of 1.00, says that fixing those 9 s "would save 824 ns (0.0%)", and blames the run's end.
The same delay in step 5 keeps the 600 steps, with a balance of 0.67 and a saving of 9.0 s.

Promises: docs/windows.md (a run keeps its steps if a rank "is slow in one step", and if its ranks never wait for each
other), B3.
Trigger: the slow step is the rank's first. There is no fault. CONTROL=1 has it in step 5.
Cause: a rank that had ended no step was taken for a server, before anyone asked whether one slow step explains the
lead.
"""
from lib.programs import CONTROL, build, mpirun, run, verdict
from lib.input_reader import answer

build(r"""
#include <mpi.h>
__attribute__((noinline)) void load(void) { sleep(9); asm volatile("nop"); }
__attribute__((noinline)) void solve(void) { usleep(20000); asm volatile("nop"); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 600; ++step) {
    if (rank == 1 && step == SLOW) load();
    solve();
    MPI_Pcontrol(2);
  }
  MPI_Finalize();
}
""", f"-DSLOW={5 if CONTROL else 0}")
run([*mpirun(4), "./app"])
report = answer("report")[0]
print(report["headline"], *(finding["text"] for finding in report["findings"]), sep="\n")
steps = sum(window["steps"] for window in answer("windows") if window.get("cut") == "steps")
verdict(steps >= 600, "the program's 600 steps", f"{steps} steps, and a load balance of {report['load_balance']:.2f}")
