/* A profiler such as a site preloads into every job. It leaves a file with its count of calls. */
#include <mpi.h>
#include <stdio.h>

static int calls;

int MPI_Init(int* argc, char*** argv) { return PMPI_Init(argc, argv); }

int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op operation,
                  MPI_Comm communicator) {
  ++calls;
  return PMPI_Allreduce(in, out, count, type, operation, communicator);
}

int MPI_Finalize(void) {
  FILE* log = fopen("tool.log", "a");
  fprintf(log, "%d\n", calls);
  fclose(log);
  return PMPI_Finalize();
}
