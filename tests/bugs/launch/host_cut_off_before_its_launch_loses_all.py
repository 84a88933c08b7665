#!/usr/bin/python3
"""A host that is cut off just before its rank starts keeps its rows where neither `run` nor its advice looks.

Trigger: two hosts. The second is cut off just before its rank starts, and stays so. Its rows reach the shared disk.
CONTROL=1 cuts the host off 3 s after its rank has started.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need

STEPS = 100


def scenario(site):
    cut = "ip link set n0 nomaster"
    Path("job").write_text(
        f"""
export WORLD_SIZE=2
RANK=0 ./stepper {STEPS} 50 &
sleep 4
{"" if CONTROL else cut}
sh on n0 RANK=1 WORLD_SIZE=2 ./stepper {STEPS} 50 &
sleep 3
{cut}
wait
"""
    )
    status, said = site.sh(f"$L run --no-mpi --out t.lag {site.reach_hosts()} -- sh job", 150)
    print(said)
    need(status == 0, "the job failed")
    saved = site.saved("t.lag")
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved}"


main(scenario, hosts=2)
