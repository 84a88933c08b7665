#!/usr/bin/python3
"""A true --expected-steps starves a run that turns to ticks: it loses its detail with the budget unspent.

Trigger: `laggard run --expected-steps N` with the program's true number of steps, for a program whose steps are
under 0.5 ms, so that the run turns to ticks by itself (docs/windows.md). The budget has 10 bytes for each step,
which is the default 1 GB for five and a half hours of such steps.
CONTROL=1: the same length as --expected-seconds.
"""
# cores: own
import json
import os

from lib import long_runs

L = long_runs.laggard()
RANKS, STEPS = 4, int(os.environ.get("STEPS", 100_000))
BUDGET = 10 * STEPS
PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  const int rank = atoi(argv[1]), steps = atoi(argv[3]);
  laggard_init(rank, atoi(argv[2]));
  int regions[8];
  for (int i = 0; i < 8; ++i) {
    char name[16];
    sprintf(name, "part_%d", i);
    regions[i] = laggard_region(name, i == 7 ? LAGGARD_WAIT : LAGGARD_WORK);
  }
  struct timespec at;
  clock_gettime(CLOCK_MONOTONIC, &at);
  for (int step = 0; step < steps; ++step) {  /* A step every 0.2 ms. */
    for (int i = 0; i < 7; ++i) {
      laggard_begin(regions[i]);
      for (volatile int n = 0; n < 500 * (i + 1); ++n) {}
      laggard_end(regions[i]);
    }
    if ((at.tv_nsec += 200000) >= 1000000000) at.tv_nsec -= 1000000000, ++at.tv_sec;
    laggard_begin(regions[7]);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
    laggard_end(regions[7]);
    laggard_step();
  }
  laggard_finish();
}
"""
with long_runs.folder() as work:
    os.chdir(work)
    open("app.c", "w").write(PROGRAM)
    build = os.path.dirname(L)
    long_runs.must(
        "cc", "-O1", "app.c", f"-I{build}/../include", f"-L{build}", f"-Wl,-rpath,{build}", "-llaggard", "-o", "app"
    )
    plan = ["--expected-seconds", STEPS // 5000] if long_runs.CONTROL else ["--expected-steps", STEPS]
    job = f"for r in $(seq 0 {RANKS - 1}); do ./app $r {RANKS} {STEPS} & done; wait"
    done = long_runs.run(
        L, "run", "--out", "t.lag", "--budget", BUDGET, *plan, "--", "sh", "-c", job, timeout=60 + STEPS // 2500
    )
    print(done.stderr.strip()[-500:])
    if not os.path.exists("t.lag"):
        long_runs.give_up("no trace")
    print(long_runs.must(L, "info", "t.lag"))
    windows = [json.loads(line) for line in long_runs.must(L, "windows", "t.lag", "--json").splitlines()]
    size = os.path.getsize("t.lag")
if not any(window.get("cut") == "clock" for window in windows):
    long_runs.give_up("the run never turned to ticks")
first_tick = min(window["first_step"] for window in windows if window.get("cut") == "clock")
windows = [window for window in windows if window["first_step"] >= first_tick]
steps = sum(window["steps"] for window in windows)
gaps = sum(window["steps"] for window in windows if window.get("reason") == "budget")
wide = sum(window["steps"] for window in windows if window["state"] == "saved" and window["steps"] > 1)
long_runs.verdict(
    gaps + wide > steps / 4 and size < BUDGET / 4,
    (
        f"expected detail to give way only as the budget is used; of {steps} ticks {wide} were widened and "
        f"{gaps} became gaps for the budget, in a trace of {size / BUDGET:.1%} of it"
    ),
)
