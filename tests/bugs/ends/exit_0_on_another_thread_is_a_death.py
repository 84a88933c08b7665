#!/usr/bin/python3
"""A process that exits with status 0 is taken for dead, unless the recording thread made the call.

Trigger: the model runs on a thread of its own, as for a larger stack or under a driver, and main joins it and
returns 0 (CONTROL=1: main runs the model). Rank 0 has fewer steps than rank 1.
"""
from lib.programs import CONTROL, RECORDER, build, mpirun, rows, run, seconds, verdict

build(
    r"""
#include <laggard/laggard.h>
static void* model(void* unused) {
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int solve = laggard_region("solve", LAGGARD_WORK), output = laggard_region("output", LAGGARD_WORK);
  for (int step = 0; step < (laggard_rank() ? 30 : 20); ++step) {
    laggard_begin(solve); usleep(50000); laggard_end(solve); laggard_step();
  }
  laggard_begin(output); usleep(300000); laggard_end(output);
  return 0;
}
int main(int c, char** v) {
  pthread_t thread;
  if (atoi(v[1])) { pthread_create(&thread, 0, model, 0); pthread_join(thread, 0); } else model(0);
  return 0;
}""",
    *RECORDER,
    compiler="cc",
)
print(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stderr)
gaps = [(row["first_step"], row["steps"], row["gap"]) for row in rows() if row["gap"]]
output = seconds(1)["output", "work"]
verdict(not gaps and output > 0.29, "no gap, and 0.3 s of output on rank 1", f"gaps {gaps} and {output:.2f} s")
