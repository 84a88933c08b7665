#!/usr/bin/python3
"""A sleep for a communication thread is saved as exact work, in a region that has such only while the agent is paused.

Promise: M3, B5 and T3. A pause may cost time, but no right answer.
Trigger: the agent is stopped for 12 s, and `norm` is used only in the first three. The control leaves it alone.
Cause: the path file has marks for only the last seconds, and older waits are taken from the regions of those.
"""
from lib.communication_threads import error_of, trace_with_a_paused_agent
from lib.programs import verdict

came, error = trace_with_a_paused_agent("step >= 60 && step < 120 ? norm : halo")["norm", "work"], error_of("norm")
verdict(came < error + 0.5, "no work in 1.8 s of exchanges", f"{came:.2f} s, give or take {error:.2f} s")
