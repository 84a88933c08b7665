#!/usr/bin/python3
"""A program that exits with 0 and leaves its handles open has all their ranks saved as dead, without a last step.

Promise: R8, finishing or exit 0 keeps the last step, and D3.
Trigger: the handles are not closed. The control closes them.
Cause: only the process's own recorder has an exit handler (watch_ends in src/recorder/library/life_cycle.cc).
"""
import json

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

build(r"""
#include <laggard/laggard.h>
int main(int argc, char** argv) {
  for (int rank = 0; rank < 4; ++rank) {
    laggard_recorder* handle;
    laggard_recorder_open(&(laggard_options){.rank = rank, .size = 4, .sum_steps = 10}, &handle);
    laggard_recorder_region(handle, "solve", LAGGARD_WORK);
    for (int step = 0; step < 109; ++step) laggard_recorder_row(handle, (int64_t[]){1000000}, 1);
    if (argc > 1) laggard_recorder_close(handle);
  }
}""", *RECORDER, compiler="cc")
run(["./app", *(["closes"] if CONTROL else [])])
info = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)
came = (info["state"], info["steps"], info["deaths"])
verdict(came == ("finished", 11, []), "a finished run of 11 steps without deaths", came)
