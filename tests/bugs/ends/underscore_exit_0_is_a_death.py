#!/usr/bin/python3
"""A process that leaves by _exit(0) is said to have died, and its last work is in no step.

Promise: R8, laggard.h: "Exiting with status 0 does the same" as laggard_finish.
Trigger: _exit, with which forked workers end. CONTROL=1 calls exit.
"""
# cores: shared
import json

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <sys/wait.h>
int main(void) {
  for (int rank = 0; rank < 2; ++rank) {
    if (fork()) continue;
    laggard_init(rank, 2);
    int solve = laggard_region("solve", LAGGARD_WORK);
    for (int step = 0; step < 20; ++step) {
      laggard_begin(solve); usleep(5000); laggard_end(solve);
      laggard_step();
    }
    LEAVE(0);
  }
  while (wait(0) > 0) {}
}
""", "-DLEAVE=" + ("exit" if CONTROL else "_exit"), *RECORDER, compiler="cc")
run(["./app"])
info = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)
verdict(info["state"] == "finished", "a finished run", f"{info['state']}, with the deaths {info['deaths']}")
