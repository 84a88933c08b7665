#!/usr/bin/python3
"""A sound run in ticks that meets its time limit is called a hang, if one rank was idle.

Three ranks go through `solve` and `mix` 30 times a second, while an I/O server waits for their next output. All are
killed after 7 s. `report` says "Hang: ranks 1-3 did not come out of solve from 0:00.042 on ... Fixing it would
save" 100%. A slow rank that still steps while the others wait in their last barrier gets the same sentence.

Promise: A3, docs/reading.md: "Every claim is measured on the values first".
Trigger: the job is killed. With CONTROL=1 it finishes.
Cause: `hung_for_ns` in hang.cc looks only at the ranks that wait. It does not ask whether the others had made calls
meanwhile, though the whereabouts and the ticks both show it.
"""
from lib.programs import CONTROL, verdict
from lib.sleepers import findings, traces

[trace] = traces("""void quit(int number) { _exit(0); }
  if (step == 0) signal(SIGALRM, quit), alarm(%d);
  if (rank == 0) { IN("receive", LAGGARD_WAIT, sleep(9)) break; }
  WORK("solve", 0.02) WORK("mix", 0.01)""" % (0 if CONTROL else 7), ranks=4, steps=300, marks=False)
hangs = [found["text"] for found in findings(trace) if found["kind"] == "standstill"]
verdict(not hangs, "no hang", hangs)
