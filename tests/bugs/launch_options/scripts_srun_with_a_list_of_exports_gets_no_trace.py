#!/usr/bin/python3
"""A script's `srun --export=OMP_NUM_THREADS=1` gets no trace, and `run` says that the program must call laggard_init.

Promise: in a batch job the command may be a script that calls the launcher, and `run` adds its variables to the
launcher's `--export` (docs/sites.md).
Trigger: plain use, also with `--export=NONE`, or as `timeout 1h srun ...`. CONTROL=1 has srun itself after `--`.
Cause: the library mends the --export of a script's srun only if that has ALL and assigns LD_PRELOAD.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


# Each with what its ranks must see of the variables A and B, and of their arguments.
LAUNCHES = [("srun --export=A=1 sh rank", "1,,"),
            ("srun -lN2 --export NONE /bin/sh rank --export=csv", ",,--export=csv"),
            ("srun --exact sh rank --export csv", "a,b,--export csv"), ("env SLURM_EXPORT_ENV=B srun sh rank", ",b,"),
            ("srun --export=B,LD_PRELOAD=libm.so.6 sh rank", ",b,")]


def scenario(site):
    site.start_slurm()
    Path("rank").write_text('echo "$A,$B,$*" > saw; echo "$LD_PRELOAD" > preloads; exec ./stepper 20 10')
    came = []
    for number, (launch, _) in enumerate(LAUNCHES[:3] if CONTROL else LAUNCHES):
        launch = launch.replace(" sh ", " /bin/sh ")
        Path("model.sh").write_text(launch)
        job = site.sbatch("-N2 -n2", f"A=a B=b $L run --out t{number}.lag -- "
                          f"{launch if CONTROL else 'sh model.sh'} && echo it ran")
        need(site.job_ends(job), "the job did not end")
        said = Path("job.out").read_text()
        need("it ran" in said, said)
        came.append((site.saved(f"t{number}.lag"), Path("saw").read_text().strip()))
    expected = [(20, saw) for _, saw in LAUNCHES[:len(came)]]
    has_users = CONTROL or Path("preloads").read_text().endswith(":libm.so.6\n")
    return came == expected and has_users, f"expected {expected} and the user's library; came {came}, {has_users}"


main(scenario, hosts=2)
