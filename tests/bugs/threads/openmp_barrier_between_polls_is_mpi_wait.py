#!/usr/bin/python3
"""A rank's OpenMP loops are booked as waiting in MPI_Test, if it tests a request between them (LLVM's runtime).

Trigger: plain use. A hybrid program overlaps a halo exchange with parallel loops, and calls MPI_Test after each to
drive it. The main thread waits for its workers at each loop's end, where LLVM's and Intel's libomp call sched_yield
(when threads outnumber cores, or with KMP_USE_YIELD=1, which is the default), as do TBB and OpenBLAS. Rank 1's
workers have three times rank 0's work. The slow rank, which never waits for a message, is shown waiting in
MPI_Test.
CONTROL=1 leaves out the MPI_Test calls.
"""
import os

from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

os.environ.update(OMPI_CC="clang", MPICH_CC="clang")
build(
    r"""
#include <mpi.h>
#include <omp.h>
int main(int c, char** v) {
  int rank, level, tests = atoi(v[1]); double computed = 0;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 25; ++step) {
    MPI_Request request; int in, out = 0, done;
    MPI_Irecv(&in, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
    MPI_Request all; MPI_Ibarrier(MPI_COMM_WORLD, &all); MPI_Wait(&all, MPI_STATUS_IGNORE);
    for (int block = 0; block < 8; ++block) {
      computed -= now();
#pragma omp parallel num_threads(2)
      burn(omp_get_thread_num() == 0 ? 0.002 : rank == 1 ? 0.015 : 0.005);
      computed += now();
      if (tests) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Send(&out, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= computed %f\n", computed);
  MPI_Finalize();
}""",
    "-fopenmp",
)
done = run([*mpirun(2), "./app", str(int(not CONTROL))])
print(done.stderr)
sums, computed = seconds(1), figures(done.stdout)["computed"]
show(sums)
work = of_kind(sums, "work")
verdict(work > 0.9 * computed, f"rank 1 to have {computed:.2f} s of work", f"{work:.2f} s")
