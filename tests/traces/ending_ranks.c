/* Ranks of two components, some of which end early: see golden/README.md.
 *
 *     ending_ranks STEPS FATE...
 *
 * A fate such as 3f40 or 5d90 has rank 3 finish, or rank 5 die, after so many steps.
 */
#include <laggard/laggard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int own = laggard_rank();
  const int work = laggard_region(own < 8 ? "ocean" : "ice", LAGGARD_WORK);
  long steps = strtol(argv[1], NULL, 10);
  char fate = 'f';
  for (int i = 2; i < argc; ++i) {
    char* rest = NULL;
    if (strtol(argv[i], &rest, 10) != own) continue;
    fate = *rest;
    steps = strtol(rest + 1, NULL, 10);
  }
  for (long step = 0; step < steps; ++step) {
    laggard_begin(work);
    usleep(20000);
    laggard_end(work);
    laggard_step();
  }
  laggard_begin(work);
  if (fate == 'd') raise(SIGKILL);
  laggard_end(work);
  laggard_finish();
  return 0;
}
