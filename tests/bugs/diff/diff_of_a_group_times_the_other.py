#!/usr/bin/python3
"""`diff --group` judges a group that finishes early by the steps that only the other group ran.

Trigger: no fault. `ice` runs the same 100 steps in both runs and finishes. `ocean` goes on for 200 more, which are
four times as long in B. `diff --group ice` calls B about three times slower, all of it "in no region", and gives
ice 300 steps. `report --group ice` rightly ends at step 99.
CONTROL=1 gives `--steps 0-99` as well.
"""
# cores: own
import json

from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), ice = rank >= 2;
  laggard_set("windows", "steps");
  laggard_set("group", ice ? "ice" : "ocean");
  laggard_init(rank, 4);
  int solve = laggard_region("solve", LAGGARD_WORK);
  struct timespec at;
  clock_gettime(CLOCK_MONOTONIC, &at);
  for (int step = 0; step < (ice ? 100 : 300); ++step) {
    long ns = 1000000L * (step < 100 ? 10 : atoi(argv[2]));
    if ((at.tv_nsec += ns) >= 1000000000) at.tv_nsec -= 1000000000, ++at.tv_sec;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
    laggard_add(solve, ns);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    for name, later_ms in (("a.lag", 10), ("b.lag", 40)):
        script = f"for r in 0 1 2 3; do ./app $r {later_ms} & done; wait"
        laggard("run", "--no-mpi", "--out", name, "--", "sh", "-c", script)
    words = ["diff", "a.lag", "b.lag", "--group", "ice", *(["--steps", "0-99"] if CONTROL else [])]
    print(laggard(*words))
    a_ns, b_ns = (json.loads(laggard(*words, "--json"))[side]["total_ns"] for side in "ab")
    return b_ns < 2 * a_ns, "about 1 s for ice in both runs", f"{a_ns / 1e9:.2f} s and {b_ns / 1e9:.2f} s"


main(check)
