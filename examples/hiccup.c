/* An MPI program in which rank 2 gets stuck for a while, to try Laggard's alerts on.
 *
 *     hiccup SECONDS
 */
#include <laggard/laggard.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  MPI_Init(&argc, &argv);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int exchange = laggard_region("exchange", LAGGARD_WAIT);

  for (int step = 0; step < 60; ++step) {
    laggard_begin(solve);
    usleep(50000);
    if (step == 30 && laggard_rank() == 2) sleep(atoi(argv[1]));
    laggard_end(solve);

    laggard_begin(exchange);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(exchange);
    laggard_step();
  }
  laggard_finish();
  return MPI_Finalize();
}
