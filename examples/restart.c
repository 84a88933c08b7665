/* An MPI program that goes on from a given step, as if from a checkpoint, to try Laggard's
 * campaigns and comparisons on. Its ranks share one problem, of which rank 1 has a double part.
 *
 *     restart FIRST_STEP LAST_STEP
 */
#include <laggard/laggard.h>
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

static void work(const char* name, int microseconds) {
  const int region = laggard_region(name, LAGGARD_WORK);
  laggard_begin(region);
  usleep(microseconds);
  laggard_end(region);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  MPI_Init(&argc, &argv);
  int size = 1;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int exchange = laggard_region("exchange", LAGGARD_WAIT);

  for (int step = atoi(argv[1]); step <= atoi(argv[2]); ++step) {
    laggard_label(step);
    work("solve", (laggard_rank() == 1 ? 2 : 1) * 50000 / (size + 1));
    work("output", 5000);

    laggard_begin(exchange);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(exchange);
    laggard_step();
  }
  laggard_finish();
  return MPI_Finalize();
}
