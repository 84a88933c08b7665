#!/usr/bin/python3
"""Short work between calls of MPI_Put is saved as waiting, so the rank that holds the other up gets no blame.

Promise: M3. docs/mpi-and-kokkos.md calls work and waiting exact, and lists as waiting only the time between polls.
Trigger: half a microsecond of work before each MPI_Put, of which rank 1 has five times as many. The control does
the same work before all of a step's calls.
Cause: `PollingLoop::begin_call` takes any gap of under 1 us between one-sided calls for a poll of another's memory.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(r"""
#include <mpi.h>
static __attribute__((noinline)) double update(double x, long rounds) {
  while (rounds-- > 0) x = x * 0.999 + 1;
  return x;
}
int main(int argc, char** argv) {
  int rank, one = 1, *base;
  volatile double x = 1;
  double round_seconds = 1;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int trial = 0; trial < 20; ++trial) {
    const double began = now();
    x = update(x, 100000);
    const double each = (now() - began) / 100000;
    if (each < round_seconds) round_seconds = each;
  }
  const long rounds = 0.5e-6 / round_seconds, cells = rank == 1 ? 100000 : 20000;
  MPI_Win_allocate(4096, sizeof one, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  MPI_Win_lock_all(0, window);
  for (int step = 0; step < 40; ++step) {
    if (WORKS_FIRST) x = update(x, rounds * cells);
    for (long cell = 0; cell < cells; ++cell) {
      if (!WORKS_FIRST) x = update(x, rounds);
      MPI_Put(&one, 1, MPI_INT, 1 - rank, 0, 1, MPI_INT, window);
    }
    MPI_Win_flush_all(window);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= worked %f\n", 40 * cells * rounds * round_seconds);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}""", f"-DWORKS_FIRST={int(CONTROL)}")
done = run([*mpirun(2), "./app"])
print(done.stderr)
sums, worked = seconds(1), figures(done.stdout)["worked"]
show(sums)
came = of_kind(sums, "work")
verdict(came > 0.8 * worked, f"at least {worked:.2f} s of work for rank 1", f"{came:.2f} s")
