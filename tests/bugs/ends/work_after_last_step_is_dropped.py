#!/usr/bin/python3
"""An unmodified program's work between its last step and MPI_Finalize is missing from the trace, with no gap.

Trigger: plain use, with --mpi-step or MPI_Pcontrol. After the time loop rank 0 writes the result for 7 s of an 8 s
run, and then all call MPI_Finalize. The trace ends with the loop, and the report says "The run took 1.0 s ... No
process or host stands out".
CONTROL=1 adds an MPI_Barrier before MPI_Finalize.
"""
import os

from lib.programs import CONTROL, build, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noinline)) void write_result(double seconds) { burn(seconds); }
int main(int c, char** v) {
  int rank; double x = 1, sum;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double begun = now();
  for (int step = 0; step < 100; ++step) {
    burn(0.01);
    MPI_Allreduce(&x, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  if (rank == 0) write_result(atof(v[2]));
  if (atoi(v[1])) MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("= all %f\n", now() - begun);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL)), os.environ.get("TAIL", "7")], "--mpi-step", "MPI_Allreduce")
print(done.stderr)
sums, whole = seconds(0), figures(done.stdout)["all"]
show(sums)
verdict(sum(sums.values()) > 0.9 * whole, f"rank 0's {whole:.1f} s in the trace", f"{sum(sums.values()):.1f} s")
