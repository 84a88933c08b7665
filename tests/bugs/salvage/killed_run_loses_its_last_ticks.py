#!/usr/bin/python3
"""A run in ticks that is killed while it hangs loses its last second or so (the manual allows 2.6 s).

Trigger: SIGKILL to a rank that has been in one region for some seconds, under LAGGARD_WINDOWS=clock.
CONTROL=1 lets the program finish at that moment.
"""
from lib.launcher import CONTROL, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  laggard_init(0, 1);
  int region = laggard_region("stuck", LAGGARD_WORK);
  laggard_begin(region);
  usleep(1000 * atoi(argv[1]));
  if (argc > 2) raise(SIGKILL);
  laggard_end(region);
  laggard_finish();
}
"""


def scenario(site):
    site.build("hangs", PROGRAM)
    lengths = [9000, 9320, 9640, 9960]
    jobs = [
        site.start(f"LAGGARD_WINDOWS=clock $L run --out t{ms}.lag -- ./hangs {ms} {'' if CONTROL else 'killed'}")
        for ms in lengths
    ]
    for job in jobs:
        job.wait(60)
    lost = []
    for ms in lengths:
        rows = [line.split(",") for line in site.must(f"$L export t{ms}.lag --format csv 2>/dev/null").splitlines()]
        lost.append(round(ms / 1e3 - sum(int(row[rows[0].index("ns")] or 0) for row in rows[1:]) / 1e9, 2))
    return max(lost) < 0.5, f"expected under 0.5 s lost each time; came {lost}"


main(scenario)
