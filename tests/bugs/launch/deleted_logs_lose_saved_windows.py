#!/usr/bin/python3
"""A program that deletes all `*.log` below `--out` takes the logs of the job's stores, and its saved windows.

Trigger: `find out -name "*.log" -delete` once a window is saved. CONTROL=1 removes nothing.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, give_up, run, verdict

build(r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 200; ++step) {
    if (step == 100 && system(v[1])) return 3;
    laggard_begin(solve);
    usleep(5000);
    laggard_end(solve);
    laggard_step();
  }
}""", *RECORDER, compiler="cc")
os.mkdir("out")
saved = f"until {LAGGARD} windows --cluster out/*/cluster.json --json | grep -q saved; do sleep 0.2; done"
done = run(["./app", saved + ("" if CONTROL else "; find out -name '*.log' -delete")], out="out/t.lag",
           must_succeed=False, LAGGARD_WINDOWS="steps")
print(done.stderr)
if done.returncode:
    give_up(f"status {done.returncode}")
windows = map(json.loads, call([LAGGARD, "windows", "out/t.lag", "--json"]).stdout.splitlines())
steps = sum(window["steps"] for window in windows if window["state"] == "saved")
verdict(steps == 200, "200 steps", steps)
