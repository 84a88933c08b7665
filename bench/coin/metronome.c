// Takes 3 ms of processor time on each rank, and then meets at a barrier. No rank has any slack, so
// this is the worst case. Usage: metronome STEPS
#include <mpi.h>
#include <stdlib.h>
#include <time.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

// A pause of over 2 us between two readings is no work.
__attribute__((noinline)) void work(void) {
  for (double left = 0.003, last = now(), next; left > 0; last = next) {
    if ((next = now()) - last < 2e-6) left -= next - last;
  }
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  for (int step = atoi(words[1]); step > 0; --step) {
    work();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
