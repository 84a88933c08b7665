#!/usr/bin/python3
"""Each task runs three doubling sizes in turn, without MPI, and rank 0 has a double share. Nothing fails, but all
three traces are renamed as mixed.

Promise: L3, each launch gets its own trace.
Trigger: rank 0's argument is the others' next. CONTROL=1 gives it a triple share.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    Path("script").write_text(f"""
        export SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=3
        for rank in 0 1 2; do
          for n in 10 20 40; do SLURM_PROCID=$rank ./stepper 20 $((rank == 0 ? {3 if CONTROL else 2} * n : n)); done &
        done
        wait""")
    print(site.must("$L run --out t.lag -- bash script"))
    came = [site.saved(name) for name in ("t.lag", "t.launch2.lag", "t.launch3.lag")]
    return came == [20] * 3, f"expected three traces of 20 steps; came {came}"


main(scenario)
