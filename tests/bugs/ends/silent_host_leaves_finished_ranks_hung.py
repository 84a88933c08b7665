#!/usr/bin/python3
"""A host stays silent to the job's end. The answer says that the ranks which finished may have hung, and nothing can
save their steps once the host is known to be gone.

Silence proves nothing, so the trace must end in a marked gap. `close --gone` then writes one with the later steps.
Trigger: that host. CONTROL=1 loses none.
"""
import re
import shlex
from pathlib import Path

from lib.lost_host import STEPS, STEPS_A_SECOND, Job
from lib.stress import CONTROL, LAGGARD, gaps, main, require, sh


def test():
    job = Job()
    if CONTROL:
        job.said()
        return not gaps("job.lag"), f"expected no gap; came {gaps('job.lag')}"
    require(lambda: job.step() >= 105, 30, "the middle of a block")  # Only unsaved rows tell `close` of the host.
    job.lose_host()
    right, line = job.judge("job.lag", "missing", STEPS, 0)
    if not right:
        return right, line
    close = shlex.split(re.search(r"laggard (close .*)", Path("job.log").read_text())[1])
    print(sh(LAGGARD, *close[:-1], "proven.lag", "--gone", "lost"))
    return job.judge("proven.lag", "host_lost", job.lost_at, 3 * STEPS_A_SECOND)


main(test)
