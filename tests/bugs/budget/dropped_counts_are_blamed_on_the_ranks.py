#!/usr/bin/python3
"""Of a run with one count, `info` says "the ranks named too many, and others were left out".

Promise: the trace says what gave way to the budget (docs/budget.md#what-gives-way).
Trigger: a budget so tight that a block is saved without its counts. CONTROL=1 has enough.
Cause: such a block is marked with `more_counts`, which `info` took for over 64 names.
"""
# cores: shared
from lib.programs import CONTROL, LAGGARD, call, give_up, verdict

done = call([LAGGARD, "simulate", "--pattern", "noisy", "--ranks", "2048", "--hosts", "4", "--steps", "2560",
             "--expected-steps", "256", "--budget", "1GB" if CONTROL else "300000", "--out", "t.lag"])
if done.returncode:
    give_up(done.stderr)
said = [line for line in call([LAGGARD, "info", "t.lag"]).stdout.splitlines() if line.startswith("Counts")]
verdict(said and "too many" not in said[0], "the one count, and no word of too many", said)
