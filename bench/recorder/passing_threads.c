/* Each of its steps starts two threads and joins them. Rank 0 prints a line after a third of the
 * steps, and another just before the end. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

enum { kSteps = 2400 };

static void* advect(void* unused) {
  volatile double sum = 0;
  for (const double end = MPI_Wtime() + 0.02; MPI_Wtime() < end;)
    for (int i = 0; i < 300; ++i) sum += i;
  (void)sum;
  return unused;
}

int main(int argc, char** argv) {
  int level = 0, rank = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= kSteps; ++step) {
    pthread_t threads[2];
    for (int i = 0; i < 2; ++i) pthread_create(&threads[i], NULL, advect, NULL);
    for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && (step == kSteps / 3 || step == kSteps - 50)) puts("mark"), fflush(stdout);
  }
  MPI_Finalize();
}
