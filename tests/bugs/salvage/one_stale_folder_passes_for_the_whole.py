#!/usr/bin/python3
"""Without a shared disk, `run` turns saved windows into a gap, calls the trace sound, and deletes the kept rows.

Trigger: three hosts that share no disk. The ranks, `run` and store 2 are on the first. Store 2 is paused for 7 s,
so the other two save alone. Then the first host is cut off, and the program ends.
CONTROL=1 leaves out the pause.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until

STEPS = 330


def scenario(site):
    Path("on-each").write_text(
        """#!/bin/sh
for host in n0 n1; do
  ./rsh $host "mount -t tmpfs tmpfs $PWD/work; umask 077; cat > $PWD/work/secret" < work/secret
  ./rsh $host "$*" &
done
"$@" &
wait
"""
    )
    job = site.start(
        "COUNTS=$PWD/count $L run --out t.lag --work-dir work --block-steps 16 --host-launcher 'sh on-each' -- "
        f"mpiexec.mpich -n 2 ./stepper {STEPS} 50"
    )

    def live():
        return site.saved("--cluster work/cluster.json")

    need(until(lambda: live() > 0, 20), "nothing was saved: " + Path("said").read_text())
    own = set(site.roles("store")) - set(site.on("n0") + site.on("n1"))
    need(len(own) == 1, "the first host has not one store")
    need(until(lambda: site.whole_steps("count", 2) > STEPS - 200, 20), "the program does not run")
    if not CONTROL:
        send(own, signal.SIGSTOP)
    time.sleep(7)
    read = live()
    site.must("ip link set n0 nomaster; ip link set n1 nomaster")
    send(own, signal.SIGKILL)  # It is started again at once, without what lay in its sockets.
    need(job.wait(80) == 0, "the program failed")
    said = Path("said").read_text()
    print(said)
    lost = sum(
        min(window["steps"], read - window["first_step"])
        for window in site.windows("t.lag")
        if window["state"] != "saved" and window["first_step"] < read
    )
    warns = "laggard close" in said
    rows = len(list(Path().glob("*.rows")))
    return (
        Path("t.lag").exists() and lost == 0 or (warns and rows > 0),
        (
            f"expected the {read} steps that a reader had seen, or the rows and how to complete the trace; came"
            f" {lost} of them as gaps, {'advice' if warns else 'no advice'}, and {rows} folders of rows"
        ),
    )


main(scenario, hosts=2)
