#!/usr/bin/python3
"""In a run of ticks whose three stores are out at the end, all that they saved is a gap that says `ring_full`.

Trigger: a run in ticks, as any unmodified program is. Near its end all three long-lived stores go down. With
CONTROL=1 one of them stays up.
"""
import os

from lib_operator import CONTROL, SetUpFailed, Stores, main, wait_until

# Four ranks are inside the region `work` all the time, until 2 s after the file `go` appears. Ranks 1 to 3 end a
# step every 10 ms, and rank 0 does so only for its first argv[1] steps.
SOURCE = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  FILE* note = fopen("rings", "a");
  fprintf(note, "%s\n", getenv("LAGGARD_RINGS"));
  fclose(note);
  for (int rank = 0; rank < 4; ++rank) {
    if (fork()) continue;
    laggard_init(rank, 4);
    int work = laggard_region("work", LAGGARD_WORK);
    for (int step = 0, after = 0; after < 200; ++step, after += !access("go", F_OK)) {
      laggard_begin(work);
      usleep(10000);
      laggard_end(work);
      if (rank > 0 || step < atoi(argv[1])) laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
"""


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program(source=SOURCE)
    os.mkdir("a")
    job = laggard.start(
        "run",
        "--no-mpi",
        "--block-steps",
        16,
        "--cluster",
        stores.file,
        "--run",
        "tide",
        "--out",
        "tide.lag",
        "--",
        program,
        0,
        log="a/run.txt",
        cwd="a",
        env={**os.environ, "LAGGARD_WINDOWS": "clock", "TMPDIR": os.path.abspath("a")},
    )

    def saved_seconds():
        return sum(window["wall_ns"] for window in laggard.windows("tide", "--cluster", stores.file) or []) / 1e9

    early = wait_until(saved_seconds, 30, "saved ticks")
    wait_until(lambda: saved_seconds() > early + 3, 30, "more saved ticks")
    stores.stop(*([0, 1] if CONTROL else [0, 1, 2]))
    open("a/go", "w").close()
    job.wait(80)
    print(open("a/run.txt").read())
    windows = laggard.windows("a/tide.lag")
    if not windows:
        raise SetUpFailed("there is no trace")
    gaps = [(window["first_step"], window["steps"], window["reason"]) for window in windows if "reason" in window]
    return all(gap[2] == "out_of_reach" for gap in gaps), f"expected only `out_of_reach` gaps; there are {gaps}"


main(case)
