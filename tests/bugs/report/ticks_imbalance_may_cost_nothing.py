#!/usr/bin/python3
"""In ticks, the headline says that the imbalance may have cost 0 ns, above a finding that saves at least 20%.

Trigger: rank 4 of 12 is twice as heavy in one region, and each barrier takes a steady 15 ms more.
CONTROL=1 leaves out the 15 ms.
"""
# cores: own
import re

from lib.views import CONTROL, compile_c, laggard, main, report

APP = r"""
#include <laggard/laggard.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  pthread_barrier_t* all = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(all, &shared, 12);
  for (int rank = 0; rank < 12; ++rank) {
    if (fork()) continue;
    laggard_set("windows", "clock");
    laggard_init(rank, 12);
    int solve = laggard_region("solve", LAGGARD_WORK), mix = laggard_region("mix", LAGGARD_WORK);
    int halo = laggard_region("halo", LAGGARD_WAIT);
    for (int step = 0; step < 200; ++step) {
      laggard_begin(solve); usleep(rank == 4 ? 60000 : 30000); laggard_end(solve);
      laggard_begin(mix); usleep(20000); laggard_end(mix);
      laggard_begin(halo); pthread_barrier_wait(all); usleep(atoi(argv[1])); laggard_end(halo);
    }
    laggard_finish();
    return 0;
  }
  while (wait(0) > 0) {}
}
"""


def check():
    compile_c("cc", APP, recorder=True)
    laggard("run", "--out", "t.lag", "--", "./app", 0 if CONTROL else 15000)
    found = report("t.lag")
    heavy = found["findings"][0]
    wrong = re.search("cost (0 ns|at most|up to)", found["headline"]) and heavy["least_ns"] > 0.05 * found["wall_ns"]
    return not wrong, "a least cost that agrees with the least saving", f"{found['headline']} {heavy['text']}"


main(check)
