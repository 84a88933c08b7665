#!/usr/bin/python3
"""What a program does in MPI_Finalize's callbacks is missing from the trace, with no gap.

Trigger: a library flushes its output in the callback of an attribute of MPI_COMM_SELF, as the standard advises. That
takes 2 s on rank 1, and rank 0 waits for it there. CONTROL=1 calls the function before MPI_Finalize.
"""
import os

from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, show, verdict

came = {}
for mpi in "openmpi", "mpich":
    os.environ["MPI"] = mpi
    build(
        r"""
#include <mpi.h>
int rank;
__attribute__((noipa)) int flush_output(MPI_Comm self, int key, void* value, void* state) {
  burn(2 * rank);
  return MPI_Barrier(MPI_COMM_WORLD);
}
int main(int c, char** v) {
  int key, early = atoi(v[1]);
  MPI_Comm copy;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_SELF, &copy); MPI_Comm_free(&copy);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, flush_output, &key, 0);
  if (!early) MPI_Comm_set_attr(MPI_COMM_SELF, key, 0);
  for (int step = 0; step < 20; ++step) { burn(0.02); MPI_Barrier(MPI_COMM_WORLD); MPI_Pcontrol(1); }
  if (early) flush_output(MPI_COMM_SELF, key, 0, 0);
  return MPI_Finalize();
}"""
    )
    print(run([*mpirun(2), "./app", str(int(CONTROL))], out=f"{mpi}.lag").stderr)
    first, second = seconds(0, f"{mpi}.lag"), seconds(1, f"{mpi}.lag")
    show(second)
    came[mpi] = round(of_kind(first, "wait"), 1), round(of_kind(second, "work"), 1)
verdict(all(wait > 1.5 and work > 2.2 for wait, work in came.values()),
        "2 s of waiting on rank 0, and 2.4 s of work on rank 1", came)
