#!/usr/bin/python3
"""A job that is suspended with its tracer for 2 s is not told so.

Trigger: the suspension is shorter than three of the agent's beats. CONTROL=1 lets it last 8 s.
"""
from pathlib import Path

from lib.calendars import MODEL, answer, await_ranks, books, launch, prepare, suspend
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    prepare(site, MODEL)
    job = launch(site, "200")
    await_ranks()
    need(until(lambda: len(books(0)) > 100, 60), "the job did not run")
    suspend(site, job, 8 if CONTROL else 2)
    need(job.wait(90) == 0 and Path("t.lag").exists(), "no trace: " + open("said").read())
    kinds = [finding["kind"] for finding in answer(site, "report t.lag")[0]["findings"]]
    return "stopped" in kinds, f"expected a finding of the stop; came {kinds}"


main(scenario, hosts=3)
