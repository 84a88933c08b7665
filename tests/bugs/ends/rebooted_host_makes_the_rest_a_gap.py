#!/usr/bin/python3
"""A lost host comes back from a reboot, which proves its ranks gone, and still no later step is saved.

Trigger: 5 s after its loss, the host is reachable again and has just been started. A namespace of time gives it that
    uptime. With CONTROL=1 it comes back with its old uptime, which proves nothing, so the rest must be a gap.
"""
import shlex
import time
from pathlib import Path

from lib.lost_host import STEPS, STEPS_A_SECOND, Job
from lib.stress import CONTROL, heal, main


def test():
    job = Job()
    job.lose_host()
    time.sleep(5)
    booted_at = job.step()
    if not CONTROL:
        enter, launcher = shlex.join(job.hosts["lost"].enter), Path("job.each")
        reboot = f"unshare --time --fork --boottime=-{int(time.clock_gettime(time.CLOCK_BOOTTIME))}"
        launcher.write_text(launcher.read_text().replace(enter, f"{enter} {reboot}"))
    heal()
    if CONTROL:
        return job.judge("job.lag", "missing", STEPS, 0)
    # The uptime is set in whole seconds, so the boot may lie a second earlier.
    return job.judge("job.lag", "host_lost", booted_at - STEPS_A_SECOND, 3 * STEPS_A_SECOND)


main(test)
