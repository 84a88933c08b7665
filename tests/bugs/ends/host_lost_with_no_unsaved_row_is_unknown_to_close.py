#!/usr/bin/python3
"""A host is lost when every row that it sent is saved. Nothing records its name or last word, so `close --gone` cannot
save the others' later steps.

Trigger: its ranks are in a long step, which is the first of a block. CONTROL=1 makes that the fifth.
"""
import re
import shlex
import subprocess
from pathlib import Path

from lib.lost_host import STEPS_A_SECOND, Job
from lib.stress import CONTROL, LAGGARD, main, require


def test():
    job = Job(f"50:{68 if CONTROL else 64} 60000:1")
    require(lambda: job.step() >= 105, 30, "the long step")
    job.lose_host()
    job.said()
    close = shlex.split(re.search(r"laggard (close .*)", Path("job.log").read_text())[1])
    closing = subprocess.run([LAGGARD, *close[:-1], "proven.lag", "--gone", "lost"], capture_output=True, text=True)
    if closing.returncode != 0:
        return False, f"expected a trace with the later steps; came {closing.stderr.strip()!r}"
    job.lost_at = 64  # As far as its ranks got.
    return job.judge("proven.lag", "host_lost", job.lost_at, 8 * STEPS_A_SECOND)


main(test)
