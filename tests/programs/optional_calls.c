/* Asks which calls its MPI has, as a program does that is built for several. Link it with
 * empty_mpi.c's library. */
#include <stdio.h>

int MPI_Init(int* argc, char*** argv);
__attribute__((weak)) int MPI_Barrier(int communicator);
__attribute__((weak)) int MPI_Allreduce_c(void);

static __attribute__((noinline)) void tell(void) {
  printf("%d %d\n", MPI_Barrier != NULL, MPI_Allreduce_c != NULL);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  tell();
}
