#!/usr/bin/python3
"""A program that is linked with the recorder of release 1.4.1 must be traced without being linked again.

Trigger: a program with times, and small and large counts, is linked with that release's static recorder (beside
LAGGARD_PREVIOUS), and with its shared one. Each runs in steps and in ticks. CONTROL=1 takes this release's recorders.
"""
import json
import os

from lib.programs import BUILD, CONTROL, LAGGARD, build, call, run, verdict

STEPS = 200
PROGRAM = r"""
#include <laggard/laggard.h>
int main(int argc, char** argv) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int cells = laggard_count("cells"), flops = laggard_count("flops");
  for (int step = 0; step < atoi(argv[1]); ++step) {
    usleep(5000);
    laggard_add(solve, 1000 + step);
    laggard_count_add(cells, 70 + step);
    laggard_count_add(flops, 10000000000LL + step);
    laggard_step();
  }
}"""


def lists(trace, *flags):
    return [json.loads(line) for line in call([LAGGARD, "slowest", trace, "--json", *flags]).stdout.splitlines()]


wrong = []
folder = BUILD if CONTROL else os.path.dirname(os.environ["LAGGARD_PREVIOUS"])
expected = [[first + step for step in range(STEPS)] for first in (1000, 70, 10**10)]
for library in "liblaggard.a", "liblaggard.so":
    build(PROGRAM, f"-I{folder}/../include", f"{folder}/{library}", f"-Wl,-rpath,{folder}", compiler="cc")
    for windows in "steps", "clock":
        trace = f"{library}.{windows}.lag"
        run(["./app", str(STEPS)], "--no-mpi", out=trace, LAGGARD_WINDOWS=windows)
        came = [[line["sum_ns"] for line in lists(trace, "--regions", "solve")],
                *([line["sum"] for line in lists(trace, "--counts") if line["count"] == name]
                  for name in ("cells", "flops"))]
        if came != expected and (windows == "steps" or list(map(sum, came)) != list(map(sum, expected))):
            wrong.append((trace, list(map(sum, came))))
verdict(not wrong, "every time and count", wrong or "just that")
