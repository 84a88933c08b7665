#!/usr/bin/python3
"""Whole seconds of one long function are booked to its caller, which the report then blames.

Trigger: an unmodified program runs steps of 20 ms, and after each 100 a checkpoint() of 8 s on rank 1, all on the
processor. main does no work. (CONTROL=1 spreads the same work over the steps.) It depends on timing, and shows in
most checkpoints.
"""
from lib.programs import CONTROL, build, mpirun, rows, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#define SPIN(seconds)                                \
  volatile double x = 1;                             \
  for (double end = now() + (seconds); now() < end;) \
    for (int i = 0; i < 3000; ++i) x = x * 1.0000001
__attribute__((noinline)) void dynamics(void) { SPIN(0.02); }
__attribute__((noinline)) void checkpoint(double seconds) { SPIN(seconds); }
int main(int c, char** v) {
  int rank, once = atoi(v[1]);
  double dt = 1;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 500; ++step) {
    dynamics();
    MPI_Allreduce(MPI_IN_PLACE, &dt, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    if (step % 100 == 99 || !once) {
      checkpoint((rank ? 8 : 1) / (once ? 1 : 100.0));
      MPI_Barrier(MPI_COMM_WORLD);
    }
  }
  MPI_Finalize();
}"""
)
print(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stderr)
sums = seconds(1)
show(sums)
ticks = [
    int(row["begin_ns"]) / 1e9
    for row in rows()
    if row["rank"] == "1" and row["region"] == "main" and int(row["ns"]) > 0.9 * int(row["wall_ns"]) > 0
]
print("ticks that are all main:", len(ticks), ticks[:1], ticks[-1:])
verdict(sums["main", "work"] < 0.7, "next to nothing in main", f"{sums['main', 'work']:.2f} s")
