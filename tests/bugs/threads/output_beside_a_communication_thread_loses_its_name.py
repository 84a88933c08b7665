#!/usr/bin/python3
"""Where the main thread sleeps both for another thread's MPI call and in output, the output loses time to the first.

Trigger: plain use. In each step the main thread sleeps while another makes the collective, and then in `write_output`.
CONTROL=1 makes the collective on the main thread.
"""
from lib.communication_threads import error_of, trace_output_after_a_meeting
from lib.programs import seconds, show, verdict

true, _ = trace_output_after_a_meeting()
show(sums := seconds(1))
name = "write_output (off the processor)"
saved, error = sums[name, "work"], error_of(name)
verdict(abs(saved - true) <= error + 0.1, f"{true:.1f} s of output", f"{saved:.1f} +- {error} s")
