#!/usr/bin/python3
"""Until the agent first looks, functions that call MPI through one routine are saved as their caller.

Trigger: the tracer is paused while a short program runs, as on a starved host. CONTROL=1 does not pause it.
Cause: only the agent can find the return addresses that tell their paths apart.
"""
from lib.late_agent import seconds_of_functions
from lib.programs import verdict

main, ocean, land = seconds_of_functions()
verdict(min(ocean, land) > 0.3, "time in ocean and land", f"{ocean:.1f} and {land:.1f} s, and {main:.1f} s in main")
