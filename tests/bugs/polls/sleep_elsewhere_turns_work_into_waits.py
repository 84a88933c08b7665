#!/usr/bin/python3
"""Computing that is overlapped with MPI_Test is booked as waiting, if the rank blocks anywhere else.

Trigger: each step computes in pieces of 1 ms with an MPI_Test after each, and never sleeps there. Later in the
step, far from any poll, it blocks, as for output or a GPU (CONTROL=1 computes for that time instead). Rank 1
computes twice as long as rank 0. OWN=1 gives the program regions of its own.
"""
import os

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, figures, mpirun, of_kind, run, seconds, show, verdict

OWN = os.environ.get("OWN") == "1"
build(
    r"""
#include <mpi.h>
#ifdef OWN
#include <laggard/laggard.h>
#define IN(name, call)                          \
  do {                                          \
    int r = laggard_region(name, LAGGARD_WORK); \
    laggard_begin(r);                           \
    call;                                       \
    laggard_end(r);                             \
  } while (0)
#else
#define IN(name, call) call
#endif
static double computed, written;
__attribute__((noinline)) void interior(int pieces, MPI_Request* request) {
  for (int i = 0, done; i < pieces; ++i) {
    computed -= now();
    burn(0.001);
    computed += now();
    MPI_Test(request, &done, MPI_STATUS_IGNORE);
  }
}
__attribute__((noinline)) void output(int blocks) {
  written -= now();
  if (blocks)
    usleep(40000);
  else
    burn(0.04);
  written += now();
}
int main(int c, char** v) {
  int rank, in, out = 0;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#ifdef OWN
  laggard_init(rank, 2);
#endif
  for (int step = 0; step < 100; ++step) {
    MPI_Request request;
    MPI_Irecv(&in, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
    IN("interior", interior(rank ? 40 : 20, &request));
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Send(&out, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    IN("output", output(atoi(v[1])));
    MPI_Barrier(MPI_COMM_WORLD);
#ifdef OWN
    laggard_step();
#endif
  }
  if (rank == 1) printf("= computed %f\n= written %f\n", computed, written);
  MPI_Finalize();
}""",
    *(["-DOWN", *RECORDER] if OWN else []),
)
own = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)
sums = seconds(1)
show(sums)
print(call([LAGGARD, "report", "t.lag"]).stdout[:900])
work, true = of_kind(sums, "work"), own["computed"] + own["written"]
verdict(
    work > 0.9 * true,
    f"rank 1 to have {true:.2f} s of work, {own['computed']:.2f} s of it computing between polls",
    f"{work:.2f} s of work and {of_kind(sums, 'wait'):.2f} s of waits",
)
