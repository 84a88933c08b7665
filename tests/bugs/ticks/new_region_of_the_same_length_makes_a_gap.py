#!/usr/bin/python3
"""With NO fault, a region that is first named in mid-run makes sound steps a gap that blames a damaged ring.

Trigger: plain `laggard run`. `halo` is timed inside `solve`. From step 70 on it is also timed inside a new region,
`adapt`, whose name is as long as `solve`. LAGGARD_SCOPE names a region at its first use in just this way. Both
changes must fall between two of the agent's messages, which are 1.28 s apart, or 10 s in a large run.
CONTROL=1 calls the new region `regrid`.
"""
import json
import subprocess

from lib.cluster import CONTROL, SetUp, gap_text, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <unistd.h>
static void phase(const char* name) {
  int outer = laggard_region(name, LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  laggard_begin(outer);
  laggard_begin(halo);
  usleep(10000);
  laggard_end(halo);
  usleep(190000);
  laggard_end(outer);
}
int main(int argc, char** argv) {
  if (laggard_init(0, 1) != LAGGARD_OK) return 2;
  for (int step = 0; step < 120; ++step) {
    phase("solve");
    if (step >= 70 && step % 10 == 0) phase(argv[1]);
    laggard_step();
  }
  laggard_finish();
}
"""


def test(lab):
    program, trace = lab.compile("phases", PROGRAM, "-llaggard"), lab.folder / "t.lag"
    words = [lab.laggard, "run", "--no-mpi", "--out", trace, "--", program, "regrid" if CONTROL else "adapt"]
    if subprocess.run(words, cwd=lab.folder).returncode:
        raise SetUp("the job failed")
    said = subprocess.run([lab.laggard, "windows", trace, "--json"], capture_output=True, text=True).stdout
    windows = [json.loads(line) for line in said.splitlines()]
    gaps = [window for window in windows if window["state"] == "gap"]
    why = f": {gaps[0]['explanation']}" if gaps else ""
    return len(windows) == 120 and not gaps, f"expected 120 saved steps; got {gap_text(gaps)}{why}"


main(test)
