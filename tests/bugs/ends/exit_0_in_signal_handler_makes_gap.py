#!/usr/bin/python3
"""exit(0) from a signal handler now and then turns the last ticks into a gap that blames an overwritten ring.

Trigger: ranks time very short regions, and a timer's handler calls exit(0) (CONTROL=1: it sets a flag, and main
returns). It hits about one rank in 100, so the script makes runs for up to 45 s.
"""
import time
from lib.programs import CONTROL, RECORDER, build, mpirun, rows, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <signal.h>
#include <sys/time.h>
static volatile int over, exits;
static void on_time_limit(int number) { if (exits) exit(0); over = 1; }
int main(int c, char** v) {
  exits = atoi(v[1]); laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int push = laggard_region("push", LAGGARD_WORK), sort = laggard_region("sort", LAGGARD_WORK);
  struct itimerval limit = {{0, 0}, {0, 200000 + getpid() % 1000 * 7}};
  signal(SIGALRM, on_time_limit); setitimer(ITIMER_REAL, &limit, 0);
  while (!over) {
    laggard_begin(push); for (volatile int i = 0; i < 300; ++i) {} laggard_end(push);
    laggard_begin(sort); laggard_end(sort);
  }
}""",
    *RECORDER,
    compiler="cc",
)
gaps, runs, end = [], 0, time.time() + 45
while not gaps and time.time() < end:
    runs += 1
    run([*mpirun(12), "./app", "0" if CONTROL else "1"], out=f"{runs}.lag")
    gaps = [(row["first_step"], row["steps"], row["gap"]) for row in rows(f"{runs}.lag") if row["gap"]]
verdict(not gaps, "no gap", f"{gaps} in {runs} runs of 12 ranks")
