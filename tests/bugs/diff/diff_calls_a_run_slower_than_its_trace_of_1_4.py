#!/usr/bin/python3
"""`diff` calls a program slower than itself, if release 1.4.0 made the first trace.

What happens: a program takes 1 s for its steps, and 3 s in no region before its finish. Only the new trace has the
time of that finish. `diff` takes the other's as 0 ns, and says "B is slower: it took 4 s against 1 s".
The `diff` of 1.4.0 finds no change in the same two traces.

Promise: `diff` says which run was faster, and traces of earlier releases are read rightly.

Trigger: untimed output after the last step, and traces of two releases. Release 1.4.0 made the kept trace
    from the program below. CONTROL=1 makes both with this one.

Cause: `add_tails` gave a trace without `last_finish_ns` only its tails in regions, and the other all its time.
"""
import json

from lib.answers import kept
from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, run, verdict

PROGRAM = r"""
#include <laggard/laggard.h>
int main(void) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { laggard_begin(solve); usleep(50000); laggard_end(solve); laggard_step(); }
  sleep(3);
  laggard_finish();
}"""
build(PROGRAM, *RECORDER, compiler="cc")
first = kept("untimed_end_of_1_4_0")
if CONTROL:
    run(["./app"], out=(first := "first.lag"))
run(["./app"])
answer = json.loads(call([LAGGARD, "diff", first, "t.lag", "--json"]).stdout)
more = (answer["b"]["total_ns"] - answer["a"]["total_ns"]) / 1e9
verdict(answer["verdict"] != "slower" or more < 2, "no slowdown of 3 s", f"{answer['verdict']}, by {more:.2f} s")
