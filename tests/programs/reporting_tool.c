/* A profiler that sums its counts over all ranks at the end. Like Darshan, it has both names. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

int MPI_Finalize(void) {
  for (int count = 0, sum = 0; count < 3; ++count)
    PMPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  puts("reported");
  int (*finalize)(void) = NULL;
  *(void**)&finalize = dlsym(RTLD_NEXT, "PMPI_Finalize");
  return finalize();
}
int PMPI_Finalize(void) __attribute__((alias("MPI_Finalize")));
