/* Proves that a wrapped call makes no system call or allocation, even the first on its path. Link
 * it with empty_mpi.c's library. A system call kills it with SIGSYS. */
#include "quiet.h"

int MPI_Init(int* argc, char*** argv);
int MPI_Barrier(int communicator);
int MPI_Test(int* request, int* done, void* status);

static __attribute__((noinline)) int descend(int depth) {
  volatile int done = 0;
  int request = depth % 2, flag;
  for (int poll = 0; poll < depth; ++poll) MPI_Test(&request, &flag, NULL);
  MPI_Barrier(0);
  return (depth > 0 ? descend(depth - 1) : 0) + done;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  forbid_system_calls();
  allocations = 0;
  for (int round = 0; round < 20; ++round) descend(300);
  _exit(allocations != 0 ? 11 : 0);
}
