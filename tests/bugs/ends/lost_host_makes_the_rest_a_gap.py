#!/usr/bin/python3
"""After one host is lost, no later step of the other ranks is saved, even once it is proven gone.

Trigger: a host is lost, and 10 s later the operator says that it went as it fell silent.
CONTROL=1 kills its ranks and leaves their host, which costs one step.
"""
import os
import signal
import time

from lib.lost_host import CLUSTER, STEPS_A_SECOND, Job
from lib.stress import CONTROL, gaps, main


def test():
    job = Job()
    if CONTROL:
        for process in job.hosts["lost"].processes("processes"):
            os.kill(process, signal.SIGKILL)
        job.said()
        came = gaps("job.lag")
        return came.startswith(("1 ", "2 ", "3 ", "4 ")), f"expected a step's gap for each rank at most; came {came}"
    job.lose_host()
    time.sleep(10)
    print(job.hosts["head"].ask("gone", "lost", "--since", "silence", *CLUSTER))
    return job.judge("job.lag", "host_lost", job.lost_at, 3 * STEPS_A_SECOND)


main(test)
