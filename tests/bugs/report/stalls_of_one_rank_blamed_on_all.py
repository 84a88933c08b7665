#!/usr/bin/python3
"""Rank 2 alone lags 3x for 200 ms, five times. The report names nothing, or "one process or another".

Trigger: plain use: no steps are marked, and neighbours exchange as usual. The delay then reaches the ranks one
step after another, and in ticks each of them looks like a straggler. The report may also advise to "have them all
do it in the same step". CONTROL=1 marks steps.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

BODY = """WORK("solve", rank == 2 && step % 20 == 10 + step / 20 ? 0.3 : 0.1)
  SEND((rank + 1) % RANKS) SEND(RANKS + (rank + RANKS - 1) % RANKS)
  IN("halo", LAGGARD_WAIT, sem_wait(shared->mail + rank); sem_wait(shared->mail + RANKS + rank))"""
[out] = traces(BODY, ranks=4, steps=100)
found = findings(out)
verdict([one["ranks"] for one in found[:1]] == [[2]], "stalls of rank 2 alone, which cost 1 s",
        [one["text"] for one in found])
