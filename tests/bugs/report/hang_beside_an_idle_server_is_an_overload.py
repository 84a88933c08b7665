#!/usr/bin/python3
"""In ticks, a rank that blocks for 7 s in a pass of 40 ms is called overloaded, if a server waits between outputs.

Promise: A3, docs/reading.md: "Every claim is measured on the values first".
Trigger: the run is in ticks. With CONTROL=1 it marks its steps.
Cause: `longest_like_ns` in hang.cc takes that wait, beside the usual work, for an earlier stretch like the hang.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

[trace] = traces("""void quit(int number) { _exit(0); }
  signal(SIGALRM, quit);
  if (step == 300) alarm(7);
  if (rank > 0) WORK("solve", step == 300 && rank == 2 ? 20 : 0.04)
  if (step % 100 == 99 || step == 300) { BARRIER WORK("output", 0.7) }""", ranks=4, steps=1000)
kinds = [found["kind"] for found in findings(trace)]
verdict("standstill" in kinds, "a hang", kinds)
