#!/usr/bin/python3
"""In a run of ticks, `close --rows` on old backups calls the trace whole, and blames the rings for the saved
windows.

Trigger: a run in ticks, as any unmodified program is. Its stores are backed up during the job, as the manual
allows, and go down before its end. The user gives `close` the rows and two backups. With CONTROL=1 the run is in
steps.
"""
import glob
import os
import shutil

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
    laggard.start(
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
        10**9,
        log="a/run.txt",
        cwd="a",
        env={**os.environ, "LAGGARD_WINDOWS": "steps" if CONTROL else "clock", "TMPDIR": os.path.abspath("a")},
    )

    def saved_seconds():
        return sum(window["wall_ns"] for window in laggard.windows("tide", "--cluster", stores.file) or []) / 1e9

    early = wait_until(saved_seconds, 30, "saved ticks")
    for index in range(2):
        shutil.copytree(stores.folder(index), f"backup{index}")
    wait_until(lambda: saved_seconds() > early + 5, 30, "more saved windows")
    stores.stop()
    open("a/go", "w").close()
    rows = os.path.dirname(wait_until(lambda: glob.glob("a/*.rows/*"), 60, "kept rows")[0])
    done = laggard("close", "tide", "--data", "backup0", "--data", "backup1", "--rows", rows, "--out", "whole.lag")
    windows = laggard.windows("whole.lag")
    if not windows:
        raise SetUpFailed(done.stderr)
    gaps = {window["reason"]: window["steps"] for window in windows if "reason" in window}
    right = "ring_full" not in gaps and "warning" in done.stderr
    return right, f"expected a true cause and a warning; gaps are {gaps}, warnings {done.stderr[:60]!r}"


main(case)
