#!/usr/bin/python3
"""A job that marks its steps and then hangs for nine tenths of its time gets "No process or host stands out".

What happens: after 1.2 s, rank 2 never leaves `solve`. The others wait for it until the time limit at 13 s. The report
says "The run took 1.24 s: 99% work ... Load balance is 0.99, which is good", has no finding, and concludes "No process
or host stands out", or on a busy host "No cause is large or clear enough to name".
The JSON has no findings, nothing `unseen`, and no time `hung`. Only the line on where each rank
died hints at it, though `info` has the hang's exact sums. The same program in ticks gets "Hang: ... rank 2", with 90%.

Promise: docs/reading.md. `standstill` is for when "the run hung while its `ranks` kept the others waiting", `hung` is
the "waiting from the start of a hang until the run was ended", and what was not seen gets no all-clear. docs/groups.md
lets the figures leave a tail out, but the two sentences are of the whole run, and false.

Trigger: the trace has steps, as the manual advises. CONTROL=1 sets LAGGARD_WINDOWS=clock.

Cause: the report looked for a hang only in ticks. Time after the last step was in no figure, and no sentence allowed
for it.
"""
from lib.programs import CONTROL, verdict
from lib.hanging_job import hung_run

answer, text = hung_run("sleep(60)", **({"LAGGARD_WINDOWS": "clock"} if CONTROL else {}))
hangs = [of["ranks"] for of in answer["findings"] if of["kind"] == "standstill"]
clear = "No process or host stands out" in text
verdict(hangs == [[2]] and not clear, "a finding of a hang on rank 2, and no all-clear",
        f"hangs on {hangs} in a run of {answer['wall_ns'] / 1e9:.1f} s, {'with' if clear else 'without'} an all-clear")
