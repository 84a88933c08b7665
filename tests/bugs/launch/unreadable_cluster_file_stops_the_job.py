#!/usr/bin/python3
"""In a batch job, a cluster file that cannot be read keeps the program from running at all.

Trigger: the manual's `laggard run --cluster stores.json --run tide-7 -- srun ...`, where the compute node cannot
read stores.json: it was moved while the job queued, or its file system is not mounted there. An unreadable secret,
a bad --out and stores that are down all let the job run.
CONTROL=1 removes the secret in place of the cluster file.
"""
import json
import os
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    site.must("$L new-cluster stores.json --stores 192.0.2.1:7100,192.0.2.1:7101,192.0.2.1:7102")
    os.remove(json.loads(Path("stores.json").read_text())["secret_file"] if CONTROL else "stores.json")
    job = site.sbatch("-n1", "$L run --cluster stores.json --run tide-7 -- srun touch ran")
    need(site.job_ends(job), "the job did not end")
    ran = Path("ran").exists()
    return (
        ran,
        f"expected the program to run; it {'did' if ran else 'did not'}: {Path('job.out').read_text().strip()!r}",
    )


main(scenario, hosts=1)
