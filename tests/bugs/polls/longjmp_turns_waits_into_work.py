#!/usr/bin/python3
"""After a longjmp out of an MPI call, deeper calls go untimed.

Trigger: an error handler jumps back to main (CONTROL=1: no error). The solver then has a large array on the stack,
of which it fills only the start.
"""
from lib.programs import CONTROL, build, figures, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <setjmp.h>
static jmp_buf back;
static int rank;
static void jump(MPI_Comm* comm, int* code, ...) { longjmp(back, 1); }
__attribute__((noinline)) void probe_peer(void) {
  volatile char name[1024];
  name[0] = 0;
  MPI_Send(&rank, 1, MPI_INT, 99, 0, MPI_COMM_WORLD);
  name[1] = 0;
}
__attribute__((noinline)) double solve(void) {
  volatile double cells[8192];
  double waited = 0;
  for (int step = 0; step < 100; ++step) {
    cells[step] = step;
    usleep(rank ? 20000 : 2000);
    waited -= now();
    MPI_Barrier(MPI_COMM_WORLD);
    waited += now();
  }
  return waited + cells[0];
}
int main(int c, char** v) {
  MPI_Errhandler handler;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_create_errhandler(jump, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  if (atoi(v[1]) && !setjmp(back)) probe_peer();
  const double waited = solve();
  if (rank == 0) printf("= waited %f\n", waited);
  MPI_Finalize();
}"""
)
true = figures(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stdout)["waited"]
sums = seconds(0)
show(sums)
verdict(
    0.9 * true < of_kind(sums, "wait") < 1.05 * true,
    f"rank 0 to have {true:.2f} s of waits and 0.2 s of work",
    f"{of_kind(sums, 'wait'):.2f} s and {of_kind(sums, 'work'):.2f} s",
)
