/* An MPI program with regions and a set-up of its own, which numbers the ranks backwards. Its rank
 * 2 is slow in "load", and the others wait for it inside the work region "solve". */
#include <laggard/laggard.h>
#include <mpi.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (laggard_init(size - 1 - rank, size) != LAGGARD_OK) return 1;
  const int load = laggard_region("load", LAGGARD_WORK);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 5; ++step) {
    laggard_begin(load);
    if (rank == 0) usleep(200000);
    laggard_end(load);
    laggard_begin(solve);
    MPI_Allreduce(MPI_IN_PLACE, &step, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    laggard_end(solve);
    laggard_begin(halo);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(halo);
    MPI_Pcontrol(1);
    laggard_step();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
