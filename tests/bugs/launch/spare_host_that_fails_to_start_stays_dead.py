#!/usr/bin/python3
"""If the tracer fails to start on a host without ranks, it never runs there, though the launcher is run again.
The job then holds all its nodes for 55 s after its command, and warns of rows that may be lost.

Promise: L7; docs/running.md, "A process of the tracer fails to start on some host: it is started again".
Trigger: the folder of --out is away on the spare host until its tracer has given up. CONTROL=1 has the same fault, and
ranks on that host.
Cause: `laggard host --revive` exits unless `RingFolder::is_unheld`, which is false for a folder that does not exist.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    site.must("mkdir out; ./rsh n3 mount -t tmpfs -o ro none $PWD/out")
    site.sbatch("-N4 --ntasks-per-node=1",
                f"$L run --out out/t.lag -- srun {'' if CONTROL else '-N3 -n3 -x n3'} ./stepper 1000 100")
    need(until(lambda: any("secret" in log.read_text() for log in Path().glob("out/*/logs/hosts.log")), 30),
         "the tracer did not fail on n3")
    site.must("./rsh n3 umount -l $PWD/out")
    came = until(lambda: len(set(site.on("n3")) & set(site.roles("host"))) == 2, 35)
    return came, f"expected the tracer on n3 within 35 s of the folder's return; came {'it' if came else 'none'}"


main(scenario, hosts=4)
