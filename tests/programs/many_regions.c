/* Names as many regions as a program may, each when it first enters it, and calls MPI in each. Rank
 * 1 is slow in the last. */
#include <laggard/laggard.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  for (int phase = 0; phase < 1024; ++phase) {
    char name[20];
    sprintf(name, "phase%d", phase);
    const int region = laggard_region(name, LAGGARD_WORK);
    if (region < 0) return 1;
    laggard_begin(region);
    if (laggard_rank() == 1) usleep(phase == 1023 ? 500000 : 750);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(region);
  }
  laggard_step();
  return laggard_region("one too many", LAGGARD_WORK) == LAGGARD_FULL ? MPI_Finalize() : 2;
}
