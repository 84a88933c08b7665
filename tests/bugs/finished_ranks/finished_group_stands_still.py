#!/usr/bin/python3
"""`report --group G --steps N-` invents a standstill, with a saving, if the group had finished before step N.

Trigger: no fault. `ice` finishes after 100 of 800 steps, and the report is asked about it from later steps on.
CONTROL=1 selects from step 50 on.
"""
import json
import subprocess

from lib.views import CONTROL, LAGGARD, compile_c, laggard, main

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), ice = rank >= 12;
  laggard_set("windows", "steps");
  laggard_set("group", ice ? "ice" : "ocean");
  laggard_init(rank, 24);
  srand(rank + 1);
  int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < (ice ? 100 : 800); ++step) {
    int ns = 8000000 + rand() % 400000;
    usleep(10000);
    laggard_add(solve, ns);
    laggard_add(halo, 1000000 + rand() % 200000);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    compile_c("cc", PROGRAM, recorder=True)
    laggard("run", "--no-mpi", "--out", "t.lag", "--", "sh", "-c", "for r in $(seq 0 23); do ./app $r & done; wait")
    late = []
    for first in [50] if CONTROL else range(128, 768, 64):
        words = [LAGGARD, "report", "t.lag", "--json", "--group", "ice", "--steps", f"{first}-"]
        done = subprocess.run(words, capture_output=True, text=True)
        assert done.returncode in (0, 1), done.stderr
        findings = json.loads(done.stdout)["findings"] if done.stdout else []
        late += [of["text"] for of in findings if not CONTROL or of["text"].startswith("Standstill")]
    return not late, "no finding about processes that had exited", f"{len(late)}: {late[:2]}"


main(check)
