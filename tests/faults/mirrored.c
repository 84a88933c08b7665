/* A rank whose lossy values have exact twins, for check_mirrors.py.
 *
 *     mirrored START SECONDS
 *
 * From the Unix time START it adds a random amount to `shared` every 10 ms. Just before and after,
 * it adds the same to two regions that only nine ranks use, so that their lists hold every value.
 */
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kTurnUs = 10000, kRanksToAMirror = 9 };

static double unix_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static int mirror(const char* side) {
  char name[32];
  snprintf(name, sizeof name, "%s %d", side, laggard_rank() / kRanksToAMirror);
  return laggard_region(name, LAGGARD_WORK);
}

int main(int count, char** words) {
  if (count != 3) return 2;
  const double start = atof(words[1]), end = start + atof(words[2]);
  while (unix_seconds() < start) usleep(kTurnUs);
  if (laggard_init(LAGGARD_AUTO, LAGGARD_AUTO) != LAGGARD_OK) return 3;
  const int regions[] = {mirror("before"), laggard_region("shared", LAGGARD_WORK), mirror("after")};
  const int halo = laggard_region("halo", LAGGARD_WAIT);
  srand48(laggard_rank());
  while (unix_seconds() < end) {
    const long amount = 1 + lrand48() % (1 << 26);
    laggard_begin(halo);
    for (int i = 0; i < 3; ++i) laggard_add(regions[i], amount);
    usleep(kTurnUs);
    laggard_end(halo);
  }
  laggard_finish();
  return 0;
}
