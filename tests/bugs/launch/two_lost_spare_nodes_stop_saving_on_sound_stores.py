#!/usr/bin/python3
"""A job on long-lived stores gives its two idle nodes back, or loses them together. All three stores and all ranks'
hosts are sound, but no aggregator is ever started again, so nothing more is saved until the job ends.

Promise: L6 and L7, silent roles move to other hosts; docs/cluster.md, saving "later resumes from the rings".
Trigger: `scontrol update NodeList=` drops both spare nodes at once. CONTROL=1 drops one.
Cause: a role is replaced on the word of two of the three hosts that hold the stores' places. On long-lived stores those
places have no process, and still go to the spare hosts, beside all aggregators.
"""
from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need, until

RUN = "tide --cluster stores.json"


def scenario(site):
    site.start_slurm()
    site.must("$L new-cluster stores.json --stores head:7000,head:7001,head:7002")
    for index in range(3):
        site.start(f"$L store --cluster stores.json --index {index} --data store{index}")
    need(until(lambda: site.sh("$L runs --cluster stores.json")[1].count("serving") == 3, 30), "no stores")
    job = site.sbatch("-N5", "COUNTS=$PWD/count $L run --cluster stores.json --run tide --block-steps 16 -- "
                             "srun -N3 -n3 -w n0,n1,n2 ./stepper 100000 100")
    need(until(lambda: site.saved(RUN) > 0, 60), "nothing was saved")
    site.must(f"scontrol update JobId={job} NodeList=n0,n1,n2" + ",n3" * CONTROL)
    wanted = site.whole_steps("count", 3) + 32
    until(lambda: site.saved(RUN) >= wanted, 35)
    print(what_run_said("job.out"))
    need(site.whole_steps("count", 3) >= wanted, "the ranks did not go on")
    came = site.saved(RUN)
    return came >= wanted, f"expected saving to go on past step {wanted}; came {came} steps"


main(scenario, hosts=5)
