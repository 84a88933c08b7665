#!/usr/bin/python3
"""The main thread's output is saved under the function of a communication thread that only waits in MPI.

Trigger: plain use. In each step the main thread computes, sleeps while `communicate` makes the collective on
another thread, and then blocks for 20 ms in `write_output`. `communicate` does no work at all.
CONTROL=1 makes the collective on the main thread.
"""
from lib.communication_threads import trace_output_after_a_meeting
from lib.programs import LAGGARD, call, seconds, show, verdict

output, said = trace_output_after_a_meeting()
print(said, call([LAGGARD, "info", "t.lag"]).stdout)
show(sums := seconds(1))
work = sums["communicate", "work"]
verdict(work < 1, f"no work in communicate, and {output:.1f} s of output", f"{work:.1f} s of work in communicate")
