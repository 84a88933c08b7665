/* Thirty steps that nothing marks. Each has three barriers, of which `halo` makes two. */
#include <mpi.h>
#include <unistd.h>

#define APART __attribute__((noinline))

static volatile int calls;

APART void halo(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  ++calls;
}

APART void compute_dt(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  calls += 2;
}

APART void advect(int rank) {
  usleep(20000 * (rank + 1));
  halo();
  ++calls;
}

int main(void) {
  int rank = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 30; ++step) {
    advect(rank);
    halo();
    usleep(10000 * rank);
    compute_dt();
  }
  halo();
  return MPI_Finalize();
}
