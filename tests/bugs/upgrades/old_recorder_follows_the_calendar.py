#!/usr/bin/python3
"""With the static recorder of release 1.1, a jump of the calendar stretches the run.

Trigger: a program that was linked with that liblaggard.a (beside LAGGARD_1_1) sees the calendar move on by an hour,
in a run of 4 s. Later, a few steps are a gap. CONTROL=1 leaves the calendar alone.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, give_up, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <sys/syscall.h>
static long ahead;
int clock_gettime(clockid_t clock, struct timespec* t) {
  int result = syscall(SYS_clock_gettime, clock, t);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) t->tv_sec += ahead;
  return result;
}
int main(int c, char** v) {
  laggard_init(0, 1);
  int region = laggard_region("solve", LAGGARD_WORK);
  for (int i = 0; i < 200; ++i) {
    if (i == 50) ahead = atoi(v[1]);
    for (int k = 0; i == 100 && k < 1000; ++k) laggard_step(); /* Fills the ring. */
    laggard_begin(region); usleep(20000); laggard_end(region); laggard_step();
  }
  laggard_finish();
}""",
    RECORDER[0],
    os.path.dirname(os.environ["LAGGARD_1_1"]) + "/liblaggard.a",
    compiler="cc",
)
said = run(["./app", "0" if CONTROL else "3600"], LAGGARD_WINDOWS="steps", LAGGARD_RING_BYTES="20000").stderr
if "(0 in gaps)" in said:
    give_up("there is no gap")
seconds = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["elapsed_ns"] / 1e9
verdict(seconds < 60, "a run of 4 s", f"{seconds:.0f} s")
