#!/usr/bin/python3
"""A hang has no finding if the other ranks wait by polling.

Rank 2 stays in `solve` for 6 s from step 50 until the job is killed. The others poll in a wait region, 5 ms at a
time. `report` has no finding and prices nothing. It only notes that processes "may have hung", though the tails
hold their 6 s of waiting.

Promise: docs/reading.md: "A hang after the last step counts too, if processes waited in it for over 2 s and twice
the longest step".
Trigger: the wait is made of many visits. With CONTROL=1 it is one.
Cause: `hung_for_ns` in hang.cc goes by the length of the current visit alone.
"""
from lib.programs import CONTROL, verdict
from lib.sleepers import findings, traces

[trace] = traces("""void quit(int number) { _exit(0); }
  if (step == 0) signal(SIGALRM, quit), alarm(7);
  WORK("solve", step == 50 && rank == 2 ? 60 : 0.02)
  while (step == 50) IN("barrier", LAGGARD_WAIT, usleep(%d))
  BARRIER""" % (60_000_000 if CONTROL else 5000), ranks=4, steps=100, marks=True)
kinds = [found["kind"] for found in findings(trace)]
verdict("standstill" in kinds, "a hang", kinds)
