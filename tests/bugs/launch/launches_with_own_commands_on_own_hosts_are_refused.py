#!/usr/bin/python3
"""Two nameless launches side by side are both refused and get no trace, although each has a command of its own, and
lies on a host of its own under one parent.

Promise: L3; docs/running.md, such launches are refused "unless each has a command or MASTER_PORT of its own, or was
started on one host by one parent and apart from the other".
Trigger: each host starts its second rank 0.5 s after its first, with RANK and WORLD_SIZE. CONTROL=1 gives each launch
its own MASTER_PORT.
Cause: the coordinator joined two half-filled ring folders, though both held rank 0, and later found more rings than
ranks.
"""
from pathlib import Path

from lib.launcher import CONTROL, main
from lib.batch_jobs import saved_steps


def scenario(site):
    Path("spawn").write_text("export WORLD_SIZE=2; RANK=0 ./stepper $1 50 & sleep 0.5; RANK=1 ./stepper $1 50 & wait\n")
    Path("script").write_text(f"sleep 2; sh on n0 MASTER_PORT=29500 sh spawn 30 & "
                              f"sh on n1 MASTER_PORT={29500 + CONTROL} sh spawn 40 & wait\n")
    print(site.must(f"$L run --out t.lag {site.reach_hosts()} -- bash script"))
    came = sorted(saved_steps(site).values())
    return came == [30, 40], f"expected traces with [30, 40] saved steps; came {came}"


main(scenario, hosts=2)
