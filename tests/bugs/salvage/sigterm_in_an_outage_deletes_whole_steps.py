#!/usr/bin/python3
"""If SIGTERM comes while a busy host is cut off, its whole steps become a final gap, and their rows are deleted.

Trigger: one of three hosts is cut off for 17 s, and the job gets SIGTERM 5 s into that, as when a user cancels a
job that has stalled. The host is back 18 s before Slurm would kill the job.
CONTROL=1 ends the ranks alone, and sends the tracer no SIGTERM.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, send, until


def scenario(site):
    Path("on-each").write_text('for host in n0 n1 n2; do ./rsh $host "$*" & done; wait\n')
    Path("app").write_text(
        "".join(
            f'./rsh n{rank} "cd $PWD; COUNTS=count LAGGARD_RINGS=$LAGGARD_RINGS LAGGARD_LAUNCHES=1'
            f' LAGGARD_LAUNCH_NAME=a RANK={rank} WORLD_SIZE=3 ./stepper 10000 100" &\n'
            for rank in range(3)
        )
        + "wait\n"
    )
    job = site.start("exec $L run --out t.lag --host-launcher 'sh on-each' -- bash app")
    need(until(lambda: site.whole_steps("count", 3) > 70, 30), "the ranks did not run")
    site.must("ip link set n0 nomaster; sleep 5")
    ranks = [pid for pid, (_, words) in processes().items() if words[0] == "./stepper"]
    send(ranks + ([] if CONTROL else site.roles("run", "host")), signal.SIGTERM)
    site.must("sleep 12; ip link set n0 master fabric")
    job.wait(70)
    until(lambda: not site.roles("host"), 15)
    said = Path("said").read_text()
    print(said)
    whole, saved, rows = site.whole_steps("count", 3), site.saved("t.lag"), len(list(Path().glob("*.rows/*")))
    return (
        saved >= whole or (rows > 0 and "laggard close" in said),
        (
            f"expected all {whole} whole steps, or their rows and how to complete the trace; came {saved} steps and"
            f" {rows} hosts' rows"
        ),
    )


main(scenario, hosts=3)
