#!/usr/bin/python3
"""If ranks in their own process namespace abort, `run` saves ticks for the time after their death.

Trigger: an unmodified program in a container with a PID namespace and the host's /dev/shm (docs/sites.md) calls
MPI_Abort after 3 s. The script goes on for 5 s, as a clean-up would. The trace is several times as long as the run,
and the report blames a function for the rest, and tells of a hang in place of a death. No `close` and no failure of
the tracer is involved, unlike in salvage/close_rows_invents_time_for_killed_ranks.
CONTROL=1 leaves out the namespace. Needs root.
"""
import os

from lib.programs import CONTROL, build, figures, give_up, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noinline)) void dynamics(double seconds) { burn(seconds); }
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double begun = now();
  for (int step = 0;; ++step) {
    dynamics(0.03);
    if (step == 100 && rank == 1) {
      printf("= lived %f\n", now() - begun); fflush(stdout);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
}"""
)
container = "" if CONTROL else "unshare --pid --fork --mount-proc"
done = run(["sh", "-c", f"{container} {' '.join(mpirun(2))} ./app 2>/dev/null; sleep {os.environ.get('AFTER', 5)}"])
print(done.stderr)
lived = figures(done.stdout).get("lived") or give_up("the program did not run")
sums = seconds(1)
show(sums)
verdict(sum(sums.values()) < lived + 3, f"about {lived:.1f} s for rank 1", f"{sum(sums.values()):.1f} s")
