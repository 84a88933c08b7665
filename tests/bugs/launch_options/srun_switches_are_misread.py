#!/usr/bin/python3
"""After an unknown switch of srun, `run` rewrites the program's own --export; after `-ln 2` it misses srun's.

Trigger: `srun --use-min-nodes ./model --export=png` gives the program `--export=ASAN_OPTIONS,...,LD_PRELOAD,png`.
`srun -ln 2 --export=NONE ./model` gets no trace, and `run` blames the program.
CONTROL=1 leaves the switch out, and writes `-l -n 2`.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    switch, short = ("", "-l -n") if CONTROL else ("--use-min-nodes", "-ln")
    job = site.sbatch(
        "-N2 -n2",
        (
            f"$L run --out a.lag -- srun -N1 -n1 {switch} /bin/echo --export=png > words\n"
            f"$L run --out b.lag -- srun {short} 2 --export=NONE ./stepper 10 10; echo $? > status"
        ),
    )
    need(site.job_ends(job) and Path("status").read_text() == "0\n", Path("job.out").read_text())
    words, saved = Path("words").read_text().strip(), site.saved("b.lag")
    return (words, saved) == ("--export=png", 10), f"expected --export=png and 10 steps; came {words} and {saved}"


main(scenario, hosts=2)
