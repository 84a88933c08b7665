#!/usr/bin/python3
"""Each task of an srun runs two programs in turn, and one host is cut off. Its rows of the first program are saved in
the trace of the second, which has no gap and passes for whole.

Promise: B5, the ten slowest are exact; B9, no process is counted twice; L11, nothing is reused by name.
Trigger: n2's link goes down before its rank records, and the job is cancelled in the second program. CONTROL=1 has no
cut.
Cause: `hosts_that_complete` takes a step of Slurm for one launch, and adopts any stray rows that have the step's name.
"""
import time
from pathlib import Path

from lib.batch_jobs import slowest, what_run_said
from lib.launcher import CONTROL, KILL_WAIT, STEPPER, main, need, until


def scenario(site):
    site.start_slurm()
    site.build("second", STEPPER.replace("1000LL *", "7000LL *"))
    Path("rank").write_text("touch up.$SLURM_PROCID; until [ -e go ]; do sleep 0.1; done\n"
                            "./stepper 120 100; COUNTS=$PWD/count ./second 10000 100")
    job = site.sbatch("-N4 --ntasks-per-node=1", "trap : TERM; $L run --out t.lag -- srun sh rank")
    need(until(lambda: len(list(Path().glob("up.*"))) == 4 and len(site.roles("host")) == 8, 30), "no job started")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    site.must("touch go" if CONTROL else "ip link set n2 down; touch go")
    need(until(lambda: site.whole_steps("count", 4) > 30 and (CONTROL or any(Path().glob("*.rows/n2"))), 40),
         "the second program did not run, or n2 kept no rows")
    site.must(f"scancel {job}")
    factors = {"t.lag": 1000, "t.launch2.lag": 7000}
    need(until(lambda: all(Path(trace).exists() for trace in factors), KILL_WAIT), "the traces were not written")
    print(what_run_said("job.out"))
    wrong = [(trace, step, rank, ns) for trace, factor in factors.items()
             for step, times in slowest(site, trace).items() for rank, ns in times.items()
             if ns != factor * (1000 * (rank + 1) + step)]
    return not wrong, f"expected only the times that each program recorded; came {len(wrong)} others: {wrong[:2]}"


main(scenario, hosts=4)
