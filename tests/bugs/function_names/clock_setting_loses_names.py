#!/usr/bin/python3
"""After laggard_set("clock", "monotonic"), samples are no longer placed, and time gets the wrong names.

Trigger: a program that is linked with laggard-mpi makes that call before MPI_Init (CONTROL=1 sets LAGGARD_CLOCK
instead). It needs a host whose clock is the cycle counter.
"""
from lib.programs import CONTROL, WITH_MPI_LIBRARY, build, figures, give_up, mpirun, run, seconds, show, verdict

if open("/sys/devices/system/clocksource/clocksource0/current_clocksource").read().strip() != "tsc":
    give_up("this host's clock is not the cycle counter")
build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
static double advected;
__attribute__((noinline)) void advect(void) {
  volatile double x = 1;
  for (int i = 0; i < 3000000; ++i) x = x * 1.0000001;
}
__attribute__((noinline)) void diffuse(void) {
  volatile double x = 1;
  for (int i = 0; i < 1000000; ++i) x = x * 1.0000002;
}
int main(int c, char** v) {
  if (atoi(v[1])) laggard_set("clock", "monotonic");
  int rank;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 250; ++step) {
    advected -= now();
    advect();
    advected += now();
    MPI_Barrier(MPI_COMM_WORLD);
    diffuse();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("= advected %f\n", advected);
  MPI_Finalize();
}""",
    *WITH_MPI_LIBRARY,
)
done = run([*mpirun(2), "./app", "0" if CONTROL else "1"], **({"LAGGARD_CLOCK": "monotonic"} if CONTROL else {}))
print(done.stderr)
sums, true = seconds(0), figures(done.stdout)["advected"]
show(sums)
verdict(sums["advect", "work"] > 0.6 * true, f"about {true:.2f} s in advect", f"{sums['advect', 'work']:.2f} s")
