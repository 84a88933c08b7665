#!/usr/bin/python3
"""srun's `--exp=A=1` gets no trace, and an apostrophe in a script's `--export` spoils that variable.

Trigger: srun takes any beginning of an option's name that no other shares, and reads an open quote to the list's end.
After a switch that is cut short, the program's own `--export` was changed. CONTROL=1 has whole names and no quote.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

# Each with what its rank must see of the variable A.
OPTIONS = [("--export=A=1", "1"), ("--exp=A=1", "1"), ("--expo A=1", "1"), ("--unbuf", ""),
           ('"--export=A=it\'s"', "it's")]


def scenario(site):
    site.start_slurm()
    Path("rank").write_text('echo "$A|$*|$LD_PRELOAD|${LAGGARD_RINGS:+rings}" > saw')
    wrong = []
    for options, value in OPTIONS[:1] if CONTROL else OPTIONS:
        Path("script").write_text(launch := f"srun {options} /bin/sh rank --export=csv")
        for command in launch, "sh script":
            site.must(f"rm -f saw; salloc -N1 $L run -- {command}")
            saw = Path("saw").read_text().strip().split("|")
            if saw[:2] + saw[3:] != [value, "--export=csv", "rings"] or "liblaggard_mpi" not in saw[2]:
                wrong.append((options, command.split()[0], saw))
    return not wrong, f"expected each rank to have its own variable and arguments, and ours; wrong were {wrong}"


main(scenario, hosts=1)
