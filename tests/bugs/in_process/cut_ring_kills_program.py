#!/usr/bin/python3
"""Cutting a ring's file short kills the program with SIGBUS.

Trigger: the files in the run's own ring folder are emptied, as by a script that clears shared memory (CONTROL=1
removes nothing).
"""
from lib.programs import CONTROL, RECORDER, build, give_up, run, verdict

build(
    r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    if (step == 50 && atoi(v[1]) &&
        system("find \"${LAGGARD_RINGS:?}\" -type f -size +100k -exec truncate -s 0 {} +"))
      return 3;
    laggard_begin(solve);
    usleep(10000);
    laggard_end(solve);
    laggard_step();
  }
}""",
    *RECORDER,
    compiler="cc",
)
done = run(["./app", "0" if CONTROL else "1"], must_succeed=False)
print(done.stderr[-700:])
if done.returncode == 3:
    give_up("could not cut the ring")
verdict(done.returncode == 0, "status 0", f"status {done.returncode}")
