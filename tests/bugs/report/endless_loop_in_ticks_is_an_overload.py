#!/usr/bin/python3
"""In ticks, a rank that loops for ever through two regions is called overloaded, while all others wait for it.

Promise: A3, docs/reading.md: "Every claim is measured on the values first".
Trigger: the run is in ticks. With CONTROL=1 it marks its steps.
Cause: `still_move` in hang.cc rules out a hang if the busy ranks change region, however unusual the wait is.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

[trace] = traces("""void quit(int number) { _exit(0); }
  signal(SIGALRM, quit);
  if (step == 120) alarm(8);
  do { WORK("solve", 0.03) WORK("residual", 0.01) } while (step == 120 && rank == 2);
  BARRIER""", ranks=4, steps=1000)
kinds = [found["kind"] for found in findings(trace)]
verdict("standstill" in kinds, "a hang", kinds)
