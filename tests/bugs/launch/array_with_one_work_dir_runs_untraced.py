#!/usr/bin/python3
"""Jobs of an array that name one --work-dir start together, and most run without a trace.

Trigger: a Slurm array of six, each with its own --out, and `--work-dir work`.
CONTROL=1 starts the jobs two seconds apart.
"""
from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    job = site.sbatch(
        "--array=0-5 -N1 -n2 --open-mode=append",
        "sleep $((2 * SLURM_ARRAY_TASK_ID))\n" * CONTROL
        + "$L run --out t$SLURM_ARRAY_TASK_ID.lag --work-dir work -- mpirun.openmpi -n 2 ./stepper 20 20",
    )
    need(site.job_ends(job), "the jobs did not end")
    print(site.sh("grep ^laggard job.out")[1])
    whole = sum(site.saved(f"t{task}.lag") == 20 for task in range(6))
    return whole == 6, f"expected 6 traces; came {whole}"


main(scenario, hosts=3)
