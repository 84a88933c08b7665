#!/usr/bin/python3
"""A program with regions of its own has its sleep for another thread's MPI call saved as work.

Trigger: in `exchange` and in the wait region `rest`, the main thread sleeps while another makes a collective. It
makes no MPI call itself. CONTROL=1 makes them on the main thread.
"""
from lib.communication_threads import THREAD
from lib.programs import CONTROL, RECORDER, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    THREAD + r"""
#include <laggard/laggard.h>
static double meet_in(int region) {
  const double began = now();
  laggard_begin(region);
  meet();
  laggard_end(region);
  return now() - began;
}
int main(int c, char** v) {
  double in_waits = 0, worked = 0;
  start_mpi(MPI_THREAD_MULTIPLE);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  if (!atoi(v[1])) start_thread(200);
  for (int half = 0; half < 200; ++half) {
    worked -= now(); laggard_begin(solve); burn(rank ? 0.04 : 0.01); laggard_end(solve); worked += now();
    if (half % 2) in_waits += meet_in(laggard_region("rest", LAGGARD_WAIT));
    else meet_in(laggard_region("exchange", LAGGARD_WORK)), in_waits += in_call;
    if (half % 2) laggard_step();
  }
  if (rank == 0) printf("= waited %f\n= worked %f\n", in_waits, worked);
  join_thread();
  MPI_Finalize();
}""",
    *RECORDER,
)
own = figures(run([*mpirun(2), "./app", str(int(CONTROL))]).stdout)
sums = seconds(0)
show(sums)
wait, solve = of_kind(sums, "wait"), sums["solve", "work"]
verdict(
    abs(wait / own["waited"] - 1) < 0.3 and abs(solve / own["worked"] - 1) < 0.1,
    f"{own['waited']:.2f} s of waits and {own['worked']:.2f} s in solve",
    f"{wait:.2f} and {solve:.2f} s",
)
