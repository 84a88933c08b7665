#!/usr/bin/python3
"""In ticks, ranks that meet in every pass get half the weight if they finish early and the load is even.

Four ranks do the same work and meet at a barrier. Two leave after half of the passes, and the others go on.

Promise: P5, docs/exports.md: "A rank that ended early is weighed by the steps in which it ran", or by the time.
Trigger: the program marks no steps. CONTROL=1 marks them.
"""
# cores: own
from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  pthread_barrier_t* teams = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(teams, &shared, 4);
  pthread_barrier_init(teams + 1, &shared, 2);
  for (int rank = 0; rank < 4; ++rank) {
    if (fork()) continue;
    laggard_init(rank, 4);
    int solve = laggard_region("solve", LAGGARD_WORK), barrier = laggard_region("barrier", LAGGARD_WAIT);
    for (int pass = 0; pass < (rank < 2 ? 40 : 20); ++pass) {
      laggard_begin(solve); usleep(100000); laggard_end(solve);
      laggard_begin(barrier); pthread_barrier_wait(teams + pass / 20); laggard_end(barrier);
      if (atoi(argv[1])) laggard_step();
    }
    return 0;
  }
  while (wait(0) > 0) {}
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--out", "t.lag", "--", "./app", int(CONTROL))
    weights = [int(line) for line in laggard("export", "t.lag", "--format", "weights").split()]
    return weights[0] < 1.2 * weights[3], "equal weights", weights


main(check)
