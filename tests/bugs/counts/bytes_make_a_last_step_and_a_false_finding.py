#!/usr/bin/python3
"""--mpi-bytes gives an even program one more step, and `report` then blames the ranks that only waited.

After 100 even steps, ranks 1-3 send their result to rank 0, outside every region. Rank 0 writes it for 2 s while they
wait in MPI_Finalize. With the flag the trace has 101 steps, `info` says that rank 0 left early, and `report` says
"ranks 1-3 ran on for 2.01 s after the others had finished ... move some of that work to other ranks". The truth is
the opposite. Without the flag there are 100 steps and no finding.

Promise: laggard.h and docs/recording.md (the finish makes a last step if a region was begun or a time added), C2 (a
count is no time) and A3 (claims are measured).
Trigger: --mpi-bytes, and a send after the last step. The control leaves the flag out.
Cause: adding a count marked the step as begun, as adding a time does.
"""
from lib.programs import CONTROL, RECORDER, build, mpirun, run, verdict
from lib.exact_sums import lines, require_no_gap

build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
int main(int argc, char** argv) {
  int rank, size;
  double x = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  laggard_init(rank, size);
  const int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 100; ++step) {
    laggard_begin(solve);
    burn(0.01);
    laggard_end(solve);
    laggard_begin(halo);
    MPI_Sendrecv_replace(&x, 1, MPI_DOUBLE, (rank + 1) % size, 0, (rank + size - 1) % size, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    laggard_end(halo);
    laggard_step();
  }
  if (rank == 0) {
    for (int other = 1; other < size; ++other) MPI_Recv(&x, 1, MPI_DOUBLE, other, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    burn(2);
  } else {
    MPI_Send(&x, 1, MPI_DOUBLE, 0, 1, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
""", *RECORDER)
print(run([*mpirun(4), "./app"], *([] if CONTROL else ["--mpi-bytes"])).stderr)
require_no_gap()
steps = sum(window["steps"] for window in lines("windows", "t.lag"))
blamed = [finding["ranks"] for finding in lines("report", "t.lag")[0]["findings"]
          if finding["first_step"] >= 100 and 0 not in finding["ranks"]]
verdict(steps == 100 and not blamed, "100 steps, and no blame for ranks 1-3 after them",
        f"{steps} steps, blamed {blamed}")
