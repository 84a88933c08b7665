#!/usr/bin/python3
"""In a tight budget, a time limit that falls into an ordinary output is called a hang.

Rank 0 writes for 4 s in every 300th step. The job is killed 3 s into its third output. With widened windows,
`report` says "Hang: rank 0 did not come out of output". At full detail it does not.

Promise: docs/reading.md: a hang counts if processes waited in it for "twice the longest step after the first".
Trigger: the budget. CONTROL=1 has the default.
Cause: `longest_step_ns` in hang.cc takes the mean step of each window, which hides a long one.
"""
from lib.programs import CONTROL, RECORDER, build, run, verdict
from lib.sleepers import PROGRAM, findings

BODY = """void quit(int number) { _exit(0); }
  WORK("solve", 0.004)
  if (step == STEPS - 1) signal(SIGALRM, quit), alarm(3);
  if (step % 300 == 299 && rank == 0) WORK("output", 4)
  BARRIER"""
build(PROGRAM.replace("BODY", BODY), "-DRANKS=4", "-DSTEPS=900", "-DMARKS=1", *RECORDER, compiler="cc")
run(["./app"], *([] if CONTROL else ["--budget", "12kB", "--expected-steps", "3000"]))
hangs = [found["text"] for found in findings("t.lag") if found["kind"] == "standstill"]
verdict(not hangs, "no hang", hangs)
