#!/usr/bin/python3
"""In a batch job an empty --work-dir is passed over, and the job runs untraced if the user cannot write beside it.

Trigger: plain use. The site gives the job an empty scratch folder, in a parent that belongs to root. Outside a
batch job the same folder is accepted. Where the parent can be written, the stores go to WORK.2.
CONTROL=1 names a new folder inside it.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    site.must("mkdir -p home scratch/job; chmod 755 scratch; chown nobody home scratch/job")
    work = site.folder / ("scratch/job/work" if CONTROL else "scratch/job")
    job = site.sbatch(
        "-N2 -n4 --uid=nobody --gid=nogroup",
        f"$L run --out home/t.lag --work-dir {work} -- srun ./stepper 40 20 && echo it ran",
        "home/job",
    )
    need(site.job_ends(job), "the job did not end")
    said = Path("home/job.out").read_text()
    print(said)
    need("it ran" in said, "the program did not run")
    saved = site.saved("home/t.lag")
    return saved == 40, f"expected 40 saved steps; came {saved}"


main(scenario, hosts=2)
