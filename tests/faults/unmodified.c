/* An MPI program that knows nothing of Laggard, and times itself.
 *
 *     unmodified FOLDER
 *
 * It runs until FOLDER/last_turn exists. Then each rank writes to FOLDER/RANK.times the seconds
 * that it spent in `advect` and in MPI. Rank 1 works three times as long as the others.
 */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kWorkUs = 20000, kBetweenLooksUs = 1000 };

static double advect_seconds, mpi_seconds;

static __attribute__((noinline)) void advect(int rank) {
  const double began = MPI_Wtime();
  usleep(rank == 1 ? 3 * kWorkUs : kWorkUs);
  advect_seconds += MPI_Wtime() - began;
}

static __attribute__((noinline)) int agree(int stop) {
  const double began = MPI_Wtime();
  MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  mpi_seconds += MPI_Wtime() - began;
  return stop;
}

static const char* times_of(int rank) {
  static char name[32];
  snprintf(name, sizeof name, "%d.times", rank);
  return name;
}

/* MPICH 4.0 over UCX and TCP can hang if one rank enters MPI_Finalize while another is still in its
 * last call. So each waits, outside MPI, for the others' files. */
static void wait_for_all_times(void) {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int rank = 0; rank < size; ++rank) {
    while (access(times_of(rank), F_OK) != 0) usleep(kBetweenLooksUs);
  }
}

int main(int count, char** words) {
  int rank = 0;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (count != 2 || chdir(words[1]) != 0) return 2;
  do advect(rank);
  while (!agree(access("last_turn", F_OK) == 0));
  FILE* const times = fopen(times_of(rank), "w");
  fprintf(times, "%f %f\n", advect_seconds, mpi_seconds);
  fclose(times);
  wait_for_all_times();
  MPI_Finalize();
  return 0;
}
