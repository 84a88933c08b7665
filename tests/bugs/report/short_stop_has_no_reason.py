#!/usr/bin/python3
"""In a run of 72 ranks, the report does not say that a rank was stopped for under a second.

Trigger: three ranks in turn get SIGSTOP for 0.5 s, while the agent rests between its looks. CONTROL=1 stops them for
4 s.
"""
from lib.programs import CONTROL, verdict
from lib.sleepers import findings, traces

VICTIMS = [5, 25, 45]
BODY = f"""WORK("solve", 0.1)
  if (rank % 20 == 5 && rank < 60 && step == 70 + rank)
    IN("solve", LAGGARD_WORK, system("kill -STOP $PPID; sleep {4 if CONTROL else 0.5}; kill -CONT $PPID"))
  BARRIER"""
[out] = traces(BODY, ranks=72, steps=130, marks=True)
named = sorted(rank for of in findings(out) if of["kind"] == "stopped" for rank in of["ranks"])
verdict(named == VICTIMS, f"stops of ranks {VICTIMS}", named)
