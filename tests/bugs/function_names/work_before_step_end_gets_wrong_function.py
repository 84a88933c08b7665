#!/usr/bin/python3
"""A function that runs at the end of some steps vanishes, and another one gets its time.

Trigger: every fifth step ends with diagnostics(), slow on rank 1, then MPI_Pcontrol; the step after begins with an
MPI_Bcast. (CONTROL=1 has that MPI_Bcast before MPI_Pcontrol.) dynamics() takes the same time on both ranks.
"""
from lib.programs import CONTROL, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
static double diagnosed, stepped;
#define SPIN(seconds)                                \
  volatile double x = 1;                             \
  for (double end = now() + (seconds); now() < end;) \
    for (int i = 0; i < 3000; ++i) x = x * 1.0000001
__attribute__((noinline)) void dynamics(void) {
  stepped -= now();
  SPIN(0.02);
  stepped += now();
}
__attribute__((noinline)) void diagnostics(int rank) {
  diagnosed -= now();
  SPIN(rank ? 0.1 : 0.01);
  diagnosed += now();
}
int main(int c, char** v) {
  int rank, late = atoi(v[1]);
  double dt = 1;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) {
    dynamics();
    MPI_Allreduce(MPI_IN_PLACE, &dt, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    if (step % 5 == 4) diagnostics(rank);
    if (late) MPI_Pcontrol(1);
    if (step % 5 == 4) MPI_Bcast(&dt, 1, MPI_DOUBLE, 1, MPI_COMM_WORLD);
    if (!late) MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= diagnosed %f\n= stepped %f\n", diagnosed, stepped);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", "0" if CONTROL else "1"])
print(done.stderr)
sums, own = seconds(1), figures(done.stdout)
show(sums)
verdict(
    sums["diagnostics", "work"] > 0.7 * own["diagnosed"],
    f"rank 1 to have {own['diagnosed']:.2f} s in diagnostics and {own['stepped']:.2f} s in dynamics",
    f"{sums['diagnostics', 'work']:.2f} s and {sums['dynamics', 'work']:.2f} s",
)
