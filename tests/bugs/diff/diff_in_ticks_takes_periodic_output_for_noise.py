#!/usr/bin/python3
"""In ticks, `diff` takes a program's periodic output for noise, and misses a real gain.

Promise: A6, docs/diff.md: B is the same if the difference is within three standard errors.
Trigger: rank 0 writes every 13 passes. CONTROL=1 spreads that over all passes.
"""
# cores: own
import json

from lib.views import CONTROL, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int rank;
void phase(const char* name, int own_ms, int longest_ms) {
  int work = laggard_region(name, LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  laggard_begin(work); usleep(1000 * own_ms); laggard_end(work);
  laggard_begin(halo); usleep(1000 * (longest_ms - own_ms)); laggard_end(halo);
}
int main(int argc, char** argv) {
  int heavy_ms = atoi(argv[2]), period = atoi(argv[3]);
  laggard_init(rank = atoi(argv[1]), 4);
  for (int pass = 1; pass <= 100; ++pass) {
    phase("solve", rank == 2 ? heavy_ms : 20, heavy_ms);
    if (pass % period == 0) phase("write", rank == 0 ? 20 * period : 0, 20 * period);
  }
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    for trace, heavy_ms in (("a.lag", 22), ("b.lag", 20)):
        laggard("run", "--out", trace, "--", "sh", "-c",
                f"for r in 0 1 2 3; do ./app $r {heavy_ms} {1 if CONTROL else 13} & done; wait")
    answer = json.loads(laggard("diff", "a.lag", "b.lag", "--json"))
    change, noise = (answer[of] / answer["a"]["total_ns"] for of in ("total_change_ns", "noise_ns"))
    return answer["verdict"] == "faster", "faster", f"{answer['verdict']}, at {change:+.1%}, allowing {noise:.1%}"


main(check)
