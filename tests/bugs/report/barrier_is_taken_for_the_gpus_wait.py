#!/usr/bin/python3
"""With a GPU's times added, the report leaves out the barrier instead of the GPU's wait, and invents turns.

Trigger: a trace of ranks that wait for their kernels in `sync` and add that time as work, while rank 2's messages are
slow. CONTROL=1 reads one with no times added.
"""
from lib.answers import CONTROL, kept, report, share_of_turns
from lib.case import verdict

answer = report(kept("one_slow_writer" if CONTROL else "gpu_beside_slow_messages"))
turns = share_of_turns(answer)
wrong = [note for note in answer["notes"] if "by about that in" in note and "barrier" in note]
verdict(turns < 0.1 and not wrong, "no turns, and the barrier counted", f"{turns:.0%} turns, and {wrong}")
