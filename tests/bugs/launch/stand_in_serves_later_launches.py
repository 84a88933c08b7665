#!/usr/bin/python3
"""Without `run`'s host in the job, launches on several hosts get no roles once all three `laggard run` processes die.

They are first only paused, which must bring no stand-in. Then they die while the first launch runs, and the stand-in is
killed between two later ones. A launch that was only rescued has no store in the working folder.
CONTROL=1 kills only the first of the three.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, processes, send, until

JOB = """
launch() { for rank in 0 1; do sh on n$(($1 + rank)) RANK=$rank WORLD_SIZE=2 ./stepper $2 50 & done; wait; }
launch 0 300
until [ -e go2 ]; do sleep 0.1; done; launch 1 20
until [ -e go3 ]; do sleep 0.1; done; launch 0 30
"""


def stand_ins():
    return [pid for pid, (_, words) in processes().items() if "--coordinate" in words]


def scenario(site):
    site.reach_hosts()
    Path("job").write_text(JOB)
    Path("others").write_text('for host in n0 n1 n2; do $RSH $host env LAGGARD_HOST_COUNT=3 "$@" & done; wait')
    job = site.start("exec $L run --out t.lag --work-dir work --host-launcher 'sh others' -- bash job")
    need(until(Path("work/store0").exists, 60), "the first launch got no roles")
    three = site.roles("run")
    send(three, signal.SIGSTOP)
    time.sleep(6)
    early = stand_ins()
    send([job.pid] if CONTROL else three, signal.SIGKILL)
    send(three, signal.SIGCONT)
    need(until(Path("t.lag").exists, 90), "the first launch has no trace")
    Path("go2").touch()
    until(Path("t.launch2.lag").exists, 90)
    send(stand_ins(), signal.SIGKILL)
    Path("go3").touch()
    until(Path("t.launch3.lag").exists, 90)
    came = (early, [site.saved(f"t{name}.lag") for name in ("", ".launch2", ".launch3")],
            [Path(f"work/launch{number}/store0").exists() for number in (2, 3)])
    expected = ([], [300, 20, 30], [True, True])
    return came == expected, f"expected no early stand-in, all steps and stores: {expected}; came {came}"


main(scenario, hosts=3)
