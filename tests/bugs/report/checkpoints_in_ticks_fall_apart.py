#!/usr/bin/python3
"""In ticks, rank 0's regular checkpoint is told as five or six unrelated stalls and overloads, each with part of it.

Promise: `periodic_work` is ranks that take longer at even intervals, and a finding has its cause's cost (reading.md).
Trigger: plain use: a program that marks no steps writes for 1.3 s after every 4 s. CONTROL=1 marks steps.
Cause (not traced to the end): the period is no whole number of ticks and wanders by one, so the search finds no period,
and then takes the ticks of one rank and region in several helpings. The advice is to rebalance.
"""
from lib.programs import give_up, verdict
from lib.sleepers import findings, traces

outs = traces('WORK("advect", 0.4) if (step % 10 == 9 && rank == 0) WORK("output", 1.3) BARRIER', 16, 100, runs=3)
kinds = [[of["kind"] for of in findings(out) if of["region"] == "output"] for out in outs]
if not all(kinds):
    give_up("output is not named")
verdict(all(len(of) == 1 for of in kinds), "one finding in output for each run", kinds)
