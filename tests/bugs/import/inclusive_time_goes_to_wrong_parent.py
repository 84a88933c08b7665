#!/usr/bin/python3
"""A region that is begun inside two others keeps the first as its parent, and inclusive times are wrong.

Trigger: a shared routine, `halo`, is begun inside `ocean` and inside `ice`: (a) by different ranks, as in a coupled
model, or (b) by every rank, but in `ice` only from step 200 on. `inclusive=True`, region_tree() and the report's
tree give all of its time to `ocean`, with an error of zero, even on ranks that never enter `ocean`. In the control
every rank begins it in both from the start, and it rightly has no parent.
"""
import os
import subprocess

from lib.values import BUILD, CONTROL, folder, must, package, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
#include <string.h>
#include <unistd.h>
static void model(laggard_recorder* r, int outer, int with_halo) {
  laggard_recorder_begin(r, outer);
  laggard_recorder_add(r, outer, 10000000000);
  if (with_halo) {
    laggard_recorder_begin(r, 2);
    laggard_recorder_add(r, 2, 5000000000);
    laggard_recorder_end(r, 2);
  }
  laggard_recorder_end(r, outer);
}
int main(int argc, char** argv) {
  laggard_recorder* all[4];
  for (int rank = 0; rank < 4; ++rank) {
    laggard_options options = {.rank = rank, .size = 4};
    if (laggard_recorder_open(&options, &all[rank])) return 1;
    laggard_recorder_region(all[rank], "ocean", LAGGARD_WORK);
    laggard_recorder_region(all[rank], "ice", LAGGARD_WORK);
    laggard_recorder_region(all[rank], "halo", LAGGARD_WORK);
  }
  for (int step = 0; step < 300; ++step, usleep(10000)) {
    for (int rank = 0; rank < 4; ++rank) {
      if (!strcmp(argv[1], "ranks")) {
        model(all[rank], rank / 2, 1);
      } else {
        model(all[rank], 0, 1);
        model(all[rank], 1, step >= 200 || !strcmp(argv[1], "always"));
      }
      laggard_recorder_step(all[rank]);
    }
  }
  for (int rank = 0; rank < 4; ++rank) laggard_recorder_close(all[rank]);
}
"""
folder()
open("app.c", "w").write(PROGRAM)
subprocess.run(
    [
        "cc",
        "app.c",
        "-o",
        "app",
        "-I",
        os.path.join(os.path.dirname(BUILD), "include"),
        "-L",
        BUILD,
        "-llaggard",
        "-Wl,-rpath," + BUILD,
    ],
    check=True,
)
wrong = []
for mode, most_s in [("always", 15)] if CONTROL else [("ranks", 0), ("later", 15)]:
    must("run", "--no-mpi", "--out", mode + ".lag", "--", "./app", mode)
    trace = package().open(mode + ".lag")
    took, error = (ask(250, 3, "ocean", inclusive=True) / 1e9 for ask in (trace.values, trace.errors))
    if took - error > most_s + 1:
        wrong.append(f"{took:.0f} s +- {error:.0f} for a true {most_s} ({mode})")
verdict(not wrong, "no more in `ocean` than rank 3 spent inside it at step 250", ", ".join(wrong) or "no more")
