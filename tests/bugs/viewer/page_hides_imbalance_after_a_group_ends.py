#!/usr/bin/python3
"""Once one group has finished, the viewer's list gives no imbalance to a region that loses 13 s.

Trigger: 8 ocean ranks, of which one takes 150 ms in place of 100, and 8 ice ranks that finish after step 29 of 300.
CONTROL=1: all run to the end.
"""
from lib.views import CONTROL, browser, compile_c, laggard, main, ns_in, viewer

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), steps = rank < 8 ? 300 : atoi(argv[2]);
  laggard_set("windows", "steps");
  laggard_set("group", rank < 8 ? "ocean" : "ice");
  laggard_init(rank, 16);
  int own = laggard_region(rank < 8 ? "currents" : "floes", LAGGARD_WORK);
  for (int step = 0; step < steps; ++step) {
    laggard_add(own, rank == 5 ? 150000000 : rank < 8 ? 100000000 : 50000000);
    laggard_step();
  }
  laggard_finish();
}
"""
LOST_IN_A_STEP_NS = 50e6 * 7 / 8


def check():
    compile_c("cc", PROGRAM, recorder=True)
    script = f"for r in $(seq 0 15); do ./app $r {300 if CONTROL else 30} & done; wait"
    laggard("run", "--no-mpi", "--no-clock", "--out", "t.lag", "--", "sh", "-c", script)
    true, shown = [], []
    with viewer("t.lag") as url, browser() as page:
        for first, last in (0, 299), (0, 19), (20, 99), (100, 299):
            page.open(f"{url}#steps={first}-{last}")
            page.wait_for(lambda: f"{first}–{last}" in page.text("#regions-title"))
            page.wait_for(lambda: "among its" in page.settle().text("#regions"))
            row = next(text for text in page.texts("#regions > *") if "currents" in text)
            true.append((last + 1 - first) * LOST_IN_A_STEP_NS)
            shown.append(ns_in(row))
    return all(abs(a - b) < 0.01 * a for a, b in zip(true, shown)), true, shown


main(check)
