#!/usr/bin/python3
"""Where the recorded times exceed the clock's, the report saves several times the run, and says imbalance cost 0
ns.

Trigger: `simulate --steps-per-second` faster than the pattern's own timings, or a program that gives laggard_add()
the times of four GPU streams that overlap. The control has no pace, and one stream.
"""
# cores: own

from lib.views import CONTROL, compile_c, laggard, main, report, simulate

PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), streams = atoi(argv[2]), us = rank ? 10000 : 20000;
  laggard_init(rank, 4);
  int kernels = laggard_region("kernels", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (int step = 0; step < 200; ++step) {
    usleep(us);
    laggard_add(kernels, 1000L * streams * us);
    laggard_begin(halo);
    usleep(20100 - us);
    laggard_end(halo);
    laggard_step();
  }
  laggard_finish();
}
"""


def check():
    simulate("paced.lag", "--pattern slow-host --ranks 256 --steps 100" + " --steps-per-second 15" * (not CONTROL))
    compile_c("cc", PROGRAM, recorder=True)
    laggard(
        "run",
        "--out",
        "streams.lag",
        "--",
        "sh",
        "-c",
        f"for r in 0 1 2 3; do ./app $r {1 if CONTROL else 4} & done; wait",
    )
    faults = []
    for trace in ("paced.lag", "streams.lag"):
        found = report(trace)
        print(found["headline"], *(of["text"] for of in found["findings"]), found["remedies"]["text"], sep="\n")
        most = max([of["most_ns"] for of in found["findings"]] + [found["remedies"]["saved_ns"]])
        if most > found["wall_ns"]:
            faults.append(f"{most / 1e9:.1f} s of {found['wall_ns'] / 1e9:.1f} s in {trace}")
    return not faults, "no saving above the run's length", ", ".join(faults) or "that"


main(check)
