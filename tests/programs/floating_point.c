/* Traps every floating-point exception while it records. Link it with empty_mpi.c's library. */
#define _GNU_SOURCE
#include <errno.h>
#include <fenv.h>
#include <laggard/laggard.h>
#include <unistd.h>

int MPI_Init(int* argc, char*** argv);
int MPI_Barrier(int communicator);
int MPI_Finalize(void);

int main(int argc, char** argv) {
  feclearexcept(FE_ALL_EXCEPT);
  feenableexcept(FE_ALL_EXCEPT);
  MPI_Init(&argc, &argv);
  if (laggard_rank() != 0) return 2;
  for (int step = 0; step < 50; ++step) {
    usleep(1000);
    errno = EDOM;
    MPI_Barrier(0);
    if (step % 20 == 0) laggard_step();
    if (errno != EDOM) return 3;
  }
  MPI_Finalize();
  return fetestexcept(FE_ALL_EXCEPT) != 0;
}
