#!/usr/bin/python3
"""If a polling loop naps twice in a round, with a chore between, the first nap is saved as work.

Trigger: while (!MPI_Test) { usleep(20 ms); a chore of 1 ms; nanosleep(1 ms); }. Rank 0 waits so for rank 1.
CONTROL=1 leaves out the second nap.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, twice = atoi(v[1]); double napped = 0;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 10; ++step) {
    MPI_Request request;
    if (rank == 1) burn(0.3);
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int done = rank; !done && (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done);) {
      const double began = now();
      usleep(20000);
      napped += now() - began;
      burn(0.001);
      if (twice) nanosleep(&(struct timespec){0, 1000000}, 0);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Pcontrol(1);
  }
  if (rank == 0) printf("= napped %f\n", napped);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(not CONTROL))])
print(done.stderr)
show(sums := seconds(0))
napped, waited = figures(done.stdout)["napped"], of_kind(sums, "wait")
verdict(waited > 0.8 * napped, f"at least {napped:.2f} s of waiting in rank 0", f"{waited:.2f} s")
