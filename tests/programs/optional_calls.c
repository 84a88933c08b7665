/* Asks which calls its MPI has, if it has one, as a program does that is built for several. It asks
 * before anything else runs, and so it does as a library too. */
#include <stdio.h>

__attribute__((weak)) int MPI_Init(int* argc, char*** argv);
__attribute__((weak)) int MPI_Barrier(int communicator);
__attribute__((weak)) int MPI_Allreduce_c(void);
__attribute__((weak)) void mpi_init_(int* error);

static __attribute__((constructor)) void tell(void) {
  printf("%d %d %d %d\n", MPI_Init != NULL, MPI_Barrier != NULL, MPI_Allreduce_c != NULL,
         mpi_init_ != NULL);
}

int main(void) { return MPI_Init != NULL ? MPI_Init(NULL, NULL) : 0; }
