/* Stands in for a GPU's driver. The device is busy for so long, and the host spins or sleeps. */
#include <time.h>
#include <unistd.h>

int cuStreamSynchronize(int ms, int sleeps) {
  if (sleeps) return usleep(1000 * ms) + 1;
  for (const clock_t end = clock() + ms * CLOCKS_PER_SEC / 1000; clock() < end;) {
    for (volatile int i = 0; i < 50000; ++i) continue;
  }
  return 0;
}
