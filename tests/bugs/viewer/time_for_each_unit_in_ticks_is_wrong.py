#!/usr/bin/python3
"""In ticks, the viewer's time for each unit is far too low, and makes sound ranks look slow.

Both ranks take 150 us for a cell. The picture divides one tick's time by the cells of a whole step.

Promise: W2, docs/viewer.md: a cell of that picture holds "the longest time for one unit", and exact figures are exact.
Trigger: steps are longer than the ticks that cut the run. CONTROL=1 keeps the steps.
"""
# cores: own
import statistics
import struct

from lib.views import CONTROL, compile_c, get, get_bytes, laggard, main, viewer

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), cells = 1000 * (1 + rank);
  laggard_set("windows", argv[2]);
  laggard_init(rank, 2);
  int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  laggard_count_set(laggard_count("cells"), cells);
  for (int step = 0; step < 12; ++step) {
    laggard_begin(solve); usleep(150 * cells); laggard_end(solve);
    laggard_begin(halo); usleep(150 * (2000 - cells)); laggard_end(halo);
    laggard_step();
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    windows = "steps" if CONTROL else "clock"
    laggard("run", "--out", "t.lag", "--", "sh", "-c", f"./app 0 {windows} & ./app 1 {windows}; wait")
    with viewer("t.lag") as url:
        steps = get(url + "api/run")["steps"]
        data = get_bytes(f"{url}api/picture?first_step=0&columns={steps}&column_steps=1&first_lane=0&rows=2"
                         "&row_lanes=1&show=per-unit&count=0&source=tiles")
    cells = struct.iter_unpack("<fII", data[4 + int.from_bytes(data[:4], "little"):])
    shown = [ns / 1e3 for ns, _, bits in cells if bits >> 24 & 3]
    usual = statistics.median(shown) if shown else None
    return usual is None or 100 < usual < 300, "150 us for a cell, or no figure", f"{usual} us"


main(check)
