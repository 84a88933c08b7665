#!/usr/bin/python3
"""Computing that follows a loop of polls and naps is booked as waiting, if a step ends before the next MPI call.

Trigger: a rank waits for a flag in shared memory with MPI_Win_sync and naps, then computes for 40 ms, then ends the
step with MPI_Pcontrol (CONTROL=1 has the barrier before MPI_Pcontrol, not after it). It never sleeps as it
computes. With LONG=1 there are no steps, and it computes for 12 s at a time.
"""
import os

from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

LONG = os.environ.get("LONG") == "1"
build(
    r"""
#include <mpi.h>
static double computed;
__attribute__((noinline)) void compute(double seconds) { computed -= now(); burn(seconds); computed += now(); }
int main(int c, char** v) {
  int rank, unit, is_long = atoi(v[2]); volatile int* flag; MPI_Win window; MPI_Aint bytes;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate_shared(rank ? 0 : 64, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  MPI_Win_shared_query(window, 0, &bytes, &unit, &flag); MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  *flag = 0; MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 1; step <= (is_long ? 2 : 100); ++step) {
    if (rank == 0) { compute(is_long ? 2 : 0.02); *flag = step; MPI_Win_sync(window); }
    else { while (*flag != step) { usleep(200); MPI_Win_sync(window); } compute(is_long ? 12 : 0.04); }
    if (atoi(v[1]) && !is_long) MPI_Pcontrol(1);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!atoi(v[1]) && !is_long) MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= computed %f\n", computed);
  MPI_Win_unlock_all(window); MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", "0" if CONTROL else "1", "1" if LONG and not CONTROL else "0"])
print(done.stderr)
sums, true = seconds(1), figures(done.stdout)["computed"]
show(sums)
verdict(
    of_kind(sums, "work") > 0.9 * true,
    f"rank 1 to have {true:.2f} s of work",
    f"{of_kind(sums, 'work'):.2f} s of work and {of_kind(sums, 'wait'):.2f} s of waits",
)
