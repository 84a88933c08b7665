#!/usr/bin/python3
"""A job gives its two idle nodes back to Slurm while its ranks run on three others. Nothing is saved from then on, so
all steps that the rings cannot hold are lost. The stores' folders are sound, and three hosts are left.

Promise: G1 and docs/cluster.md, a host may leave the job, and "under `laggard run` you need do nothing".
Trigger: `scontrol update NodeList=` drops both spare nodes at once. CONTROL=1 drops one.
Cause: spare hosts take the stores first, and a store is replaced only while both others answer. None is ever started
again on its folder from another host.
"""
from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need, until

RUN = "tide --cluster WORK/cluster.json"


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N5", "COUNTS=$PWD/count $L run --run tide --work-dir WORK --out t.lag --block-steps 16 -- "
                             "srun -N3 -n3 -w n0,n1,n2 ./stepper 100000 100")
    need(until(lambda: site.saved(RUN) > 0, 60), "nothing was saved")
    site.must(f"scontrol update JobId={job} NodeList=n0,n1,n2" + ",n3" * CONTROL)
    wanted = site.whole_steps("count", 3) + 32
    until(lambda: site.saved(RUN) >= wanted, 35)
    print(what_run_said("job.out"))
    need(site.whole_steps("count", 3) >= wanted, "the ranks did not go on")
    came = site.saved(RUN)
    return came >= wanted, f"expected saving to go on past step {wanted}; a reader gets {came} steps"


main(scenario, hosts=5)
