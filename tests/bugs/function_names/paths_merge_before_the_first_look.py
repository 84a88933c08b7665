#!/usr/bin/python3
"""Until the agent first looks, two paths that call MPI from one instruction and depth are not told apart.

The script checks that the time stays with their caller, and that neither gets the other's.
Trigger: the tracer is paused while a short program runs, as on a starved host. CONTROL=1 does not pause it.
"""
from lib.exact_sums import lines
from lib.late_agent import seconds_of_functions
from lib.programs import CONTROL, verdict

main, ocean, land = seconds_of_functions()
error = max(region.get("sampling_error_ns", 0) for region in lines("info", "t.lag")[0]["regions"]) / 1e9
whole = main + ocean + land
verdict(land > 0.3 if CONTROL else whole > 2.9 and max(ocean, land) < 0.6 * whole,
        "3 s in main, or up to half of that in each of ocean and land",
        f"{main:.1f}, {ocean:.1f} and {land:.1f} s, with errors of up to {error:.1f} s")
