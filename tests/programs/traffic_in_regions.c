/* Two ranks with regions of their own. Every call lies in a wait of theirs, or in none. Each prints
 * how often it has polled, and with an argument, rank 1 is killed after its tenth step. */
#include <laggard/laggard.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, out[50] = {0}, in[50];
  long polls = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK),
            halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 20; ++step) {
    MPI_Request request;
    if (argc > 1 && step == 10 && rank == 1) raise(SIGKILL);
    laggard_begin(solve);
    usleep(rank == 1 ? 2000 : 100);
    laggard_end(solve);
    laggard_begin(halo);
    MPI_Irecv(in, 50, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
    MPI_Send(out, 50, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    for (int is_done = 0; !is_done; ++polls) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    laggard_end(halo); /* NOLINT(clang-analyzer-optin.mpi.MPI-Checker): it knows no tests. */
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
  printf("%d %ld\n", rank, polls);
  MPI_Finalize();
  return 0;
}
