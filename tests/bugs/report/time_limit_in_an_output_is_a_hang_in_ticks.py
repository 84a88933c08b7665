#!/usr/bin/python3
"""In ticks, a time limit that falls into an ordinary output is called a hang.

Rank 0 writes for 4 s after every 50 passes, while the others wait. The job is killed 3 s into its third output.
`report` says "Hang: rank 0 did not come out of output ... Look there for a loop that does not end", though both
earlier outputs were longer.

Promise: A3, docs/reading.md: "Every claim is measured on the values first". In steps, a hang must last "twice the
longest step".
Trigger: the clock cuts the run. CONTROL=1 marks the steps.
Cause: `find_hang` in hang.cc takes any last wait of 2 s for a hang, and does not compare it with the waits that
ended.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

[trace] = traces("""void quit(int number) { _exit(0); }
  WORK("solve", 0.02) BARRIER
  if (step == STEPS - 1) signal(SIGALRM, quit), alarm(3);
  if (step % 50 == 49 && rank == 0) WORK("output", 4)
  BARRIER""", ranks=4, steps=150)
hangs = [found["text"] for found in findings(trace) if found["kind"] == "standstill"]
verdict(not hangs, "no hang", hangs)
