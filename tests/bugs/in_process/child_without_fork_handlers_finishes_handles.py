#!/usr/bin/python3
"""A child of _Fork, vfork or clone that calls exit(0) finishes its parent's handles, whose later rows are lost.

Promise: R2, calls are harmless in forked children, and B7.
Trigger: the child is made without the handlers of pthread_atfork. CONTROL=1 uses fork.
Cause: `finish_all` in src/recorder/library/open_handles.cc does not ask for the process's id, as `call_alone` does.
"""
import json

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

build(r"""
#include <laggard/laggard.h>
#include <sys/wait.h>
int main(void) {
  laggard_recorder* handle;
  laggard_recorder_open(&(laggard_options){.rank = 0, .size = 1}, &handle);
  laggard_recorder_region(handle, "solve", LAGGARD_WORK);
  for (int step = 0; step < 100; ++step) {
    if (step == 20 && FORK() == 0) exit(0);
    wait(0);
    laggard_recorder_row(handle, (int64_t[]){1000000}, 1);
  }
  laggard_recorder_close(handle);
}""", "-DFORK=" + ("fork" if CONTROL else "_Fork"), *RECORDER, compiler="cc")
run(["./app"])
info = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)
verdict(info["steps"] == 100, "100 steps", f"{info['steps']}, {info['state']}")
