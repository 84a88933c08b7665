#!/usr/bin/python3
"""Work of under a microsecond between two polls is booked as waiting.

Promise: a sampled time lies within its stated error, and time that cannot be classified is undecided.
Trigger: a loop whose polls take as long as its work, with one stall. CONTROL=1 makes each a thousand times as long.
Without samples, or where the loop only counts its rounds, what is not known must be undecided.
"""
import json

from lib.case import SOURCE
from lib.dense_polls import build_loops
from lib.programs import CONTROL, LAGGARD, call, mpirun, rows, seconds, show, verdict

build_loops(r"""
#define WORK(x) for (long i = 0, n = cost; i < n; ++i) asm volatile("imul %0, %0" : "+r"(x))
LOOP(works, for (unsigned long x = 1, y; goes_on(); POLL(0)) { y = x = x * 6364136223846793005 + 1; WORK(y); })
LOOP(counts, for (long round = 0; round < rounds; ++round, POLL(0)) { unsigned long y = 0; WORK(y); })
__attribute__((noinline)) void stall(void) { burn(0.4); }
int main(int c, char** v) {
  void (*loop)(long) = strcmp(v[1], "works") ? counts : works;
  start(&c, &v);
  cost = 300 * SCALE;
  if (SCALE == 1) await_untimed(loop);
  MPI_Pcontrol(1);
  for (int part = 0; part < 2; ++part) {
    for (const double end = now() + 2; now() < end;) loop(20000 / SCALE);
    if (part == 0) stall();
  }
  MPI_Pcontrol(1);
  return end();
}""".replace("SCALE", "1000" if CONTROL else "1"))


def trace(loop, *before):
    """The seconds of each kind in the second step, and the largest error."""
    out = f"{loop}{len(before)}.lag"
    done = call([*before, LAGGARD, "run", "--out", out, "--", "timeout", "60", *mpirun(1), "./app", loop])
    if done.returncode:
        verdict(False, "untimed polls", done.stderr[-500:])
    sums = {kind: sum(int(row["ns"] or 0) for row in rows(out) if (row["first_step"], row["kind"]) == ("1", kind)) / 1e9
            for kind in ("work", "wait", "undecided")}
    regions = json.loads(call([LAGGARD, "info", out, "--json"]).stdout)["regions"]
    show(seconds(0, out))
    return sums, max(region.get("sampling_error_ns", 0) for region in regions) / 1e9


call(["cc", f"{SOURCE}/tests/programs/without_perf_events.c", "-o", "unsampled"])
for loop, before, most_undecided in [("works", [], 0.4), ("counts", [], 2.8), ("works", ["./unsampled"], 4.6)]:
    came, error = trace(loop, *before)
    slack = 0.1 + (0 if before else error)
    truths = {"work": 2.4, "wait": 2.0}
    if came["undecided"] > most_undecided + slack or not all(
            came[kind] - slack <= true <= came[kind] + came["undecided"] + slack for kind, true in truths.items()):
        verdict(False, f"{truths} within {slack:.2f} s for {before} {loop}", came)
    if not CONTROL and loop == "counts" and not 0.2 < came["work"] < 0.6:
        verdict(False, "only the stall as sure work, where the loop only counts", came)
verdict(True, "work and waiting within their errors", "that")
