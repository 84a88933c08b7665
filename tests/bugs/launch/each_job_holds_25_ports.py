#!/usr/bin/python3
"""With the manual's own range of 100 ports, a fifth job on one host finds no port. Outside a batch job its command is
then not run.

Promise: docs/running.md, `--ports`: "A launch takes 5 on one host".
Trigger: eight jobs of one launch each share a host and `--ports 7000-7099`, as the tasks of an array would. CONTROL=1
starts three.
Cause: every host kept 19 unused ports reserved for as long as the job lasted.
"""
import time
from pathlib import Path

from lib.launcher import CONTROL, main
from lib.batch_jobs import saved_steps


def scenario(site):
    jobs = []
    for index in range(3 if CONTROL else 8):
        jobs.append(site.start(f"$L run --ports 7000-7099 --out t{index}.lag -- ./stepper 100 100"))
        time.sleep(0.5)
    statuses = [job.wait(80) for job in jobs]
    print("".join(line for line in Path("said").open() if "port" in line))
    whole = list(saved_steps(site).values()).count(100)
    return whole == len(jobs), f"expected {len(jobs)} whole traces; came {whole}, and the exit statuses {statuses}"


main(scenario)
