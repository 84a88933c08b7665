#!/usr/bin/python3
"""A sleep for a communication thread is saved as exact work, in a region that has such only while the agent is paused.

Promise: M3, B5 and T3. A pause may cost time, but no right answer.
Trigger: the agent is stopped for 12 s, and `norm` is used only in the first three. The control leaves it alone.
The path file has marks for only the last seconds. Before those, a region with such waits must be undecided, and one
without them must stay work.
"""
from lib.communication_threads import trace_with_a_paused_agent
from lib.programs import verdict

sums = trace_with_a_paused_agent("step >= 60 && step < 120 ? norm : halo")
norm, solve = sums["norm", "work"], sums["solve", "work"]
verdict(norm < 0.5 and solve > 3.9, "no work in 1.8 s of exchanges, and 4 s in solve",
        f"{norm:.2f} s and {solve:.2f} s")
