#!/usr/bin/python3
"""A program with patient handles hangs for good once `run` has ended tracing, as it does 15 s after a SIGTERM.

Promise: R4, no failure needs handling, and L1, the command keeps its status. `run` says that "the command goes on".
Trigger: a SIGTERM that the program outlives, such as a warning before a time limit. The control sends none.
Cause: that call looked only at what the agent had freed, and nothing told a ring that tracing was over.
"""
# cores: shared
import os
import subprocess

from lib.case import until
from lib.programs import CONTROL, LAGGARD, RECORDER, build, give_up, verdict

build(r"""
#include <laggard/laggard.h>
#include <signal.h>
int main(void) {
  const laggard_options options = {.size = 1, .patient = 1, .ring_bytes = laggard_ring_bytes(256, 1, 1000000000)};
  laggard_recorder* handle;
  signal(SIGTERM, SIG_IGN);
  if (laggard_recorder_open(&options, &handle) != LAGGARD_OK) return 1;
  laggard_recorder_region(handle, "solve", LAGGARD_WORK);
  for (const double begin = now(); now() < begin + 30; usleep(5000)) {
    if (now() > begin + 2) fclose(fopen("begun", "w"));
    for (const double asked = now(); !laggard_recorder_has_room(handle); usleep(1000))
      if (now() > asked + 20) return 3;
    laggard_recorder_row(handle, (int64_t[]){5000000}, 1);
  }
  laggard_recorder_close(handle);
}""", *RECORDER, compiler="cc")
job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", "./app"], stdin=subprocess.DEVNULL)
if until(lambda: os.path.exists("begun"), 30) and not CONTROL:
    job.terminate()
status = job.wait(timeout=100)
if status not in (0, 3):
    give_up(f"status {status}")
verdict(status == 0, "the program to finish", "that" if status == 0 else "a wait for room that it gave up after 20 s")
