#!/usr/bin/python3
"""While the agent is paused, a rank's sleep for its communication thread is saved as exact work in its own region.

Promise: M3, B5 and T3. A pause may cost time, but no right answer.
Trigger: the agent is stopped for 300 steps, or 12 s. The control leaves it alone.
Cause: the path file has marks for only the last seconds. All older waits are taken from one region, or from none.
"""
from lib.communication_threads import error_of, trace_with_a_paused_agent
from lib.programs import verdict

sums = trace_with_a_paused_agent("step % 2 ? norm : halo")
came, error = sums["halo", "work"] + sums["norm", "work"], error_of("halo", "norm")
verdict(came < 1.5, "under 1.5 s of work in 12 s of exchanges", f"{came:.2f} s, give or take {error:.2f} s")
