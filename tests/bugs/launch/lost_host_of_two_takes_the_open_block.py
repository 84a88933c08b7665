#!/usr/bin/python3
"""In a job of two hosts, the loss of the second takes every step of the open block, here all 15 s of the run. An
aggregator on the first host has its rows all the while, and `run` lives.

Promise: T13, a lost host takes 1.3 s of steps; docs/running.md, it "takes only the rows that it had yet to send".
Trigger: n1, which has two stores, is lost after 50 steps, and the job is cancelled. CONTROL=1 has a third host.
Cause: with one store nothing can be saved, so the run is abandoned. That stops the aggregators, and the trace is made
from the hosts' kept rings alone.
"""
from lib.batch_jobs import lose_second_host, saved_steps
from lib.launcher import CONTROL, main


def scenario(site):
    lose_second_host(site, 3 if CONTROL else 2)
    came = saved_steps(site)
    return max(came.values(), default=0) >= 40, f"expected at least 40 of the 50 steps before the loss; came {came}"


main(scenario, hosts=3)
