#!/usr/bin/python3
"""After 63 missed ends, the enclosing region's end closes nothing, and later regions' time goes to the wrong one.

Trigger: in a loop over 100 patches (CONTROL=1: 50), an early return misses laggard_end. The enclosing region is
then ended properly, and a wait follows. SCOPE=1 makes the enclosing one a lasting region, as LAGGARD_SCOPE does.
"""
import os

from lib.programs import CONTROL, RECORDER, build, of_kind, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
static int chemistry;
static void react(int is_dry) { laggard_begin(chemistry); if (is_dry) return; burn(1e-5); laggard_end(chemistry); }
int main(int c, char** v) {
  laggard_init(0, 1); chemistry = laggard_region("chemistry", LAGGARD_WORK);
  const int physics = laggard_region("physics", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 100; ++step) {
    (atoi(v[2]) ? laggard_begin_lasting : laggard_begin)(physics);
    for (int patch = 0; patch < atoi(v[1]); ++patch) react(1);
    laggard_end(physics);
    laggard_begin(halo); usleep(10000); laggard_end(halo);
    laggard_step();
  }
}""",
    *RECORDER,
    compiler="cc",
)
print(run(["./app", "50" if CONTROL else "100", os.environ.get("SCOPE", "0")]).stderr)
sums = seconds(0)
show(sums)
verdict(
    sums["halo", "wait"] > 0.95,
    "1.0 s in halo",
    f"{sums['halo', 'wait']:.2f} s there and {of_kind(sums, 'work'):.2f} s of work",
)
