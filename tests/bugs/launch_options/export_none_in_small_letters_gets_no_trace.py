#!/usr/bin/python3
"""With `--export=none` in small letters, on sbatch or srun, a job gets no trace.

Trigger: plain use. Slurm takes the word in either case. `NONE,NAME=VALUE` on srun fails likewise. `run` then says
that no process recorded, and that the program must call laggard_init.
CONTROL=1 writes NONE.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    word, saved = "NONE" if CONTROL else "none", {}
    for name in ("sbatch", "srun"):
        export = {name: f"--export={word}"}
        job = site.sbatch(
            f"-N2 -n4 {export.get('sbatch', '')}",
            f"{site.laggard} run --out {name}.lag -- srun {export.get('srun', '')} ./stepper 40 20 && echo it ran",
            name,
        )
        need(site.job_ends(job), "the job did not end")
        said = Path(f"{name}.out").read_text()
        need("it ran" in said, said)
        saved[name] = site.saved(f"{name}.lag")
    return set(saved.values()) == {40}, f"expected 40 saved steps of each job; came {saved}"


main(scenario, hosts=2)
