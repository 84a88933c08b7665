#!/usr/bin/python3
"""After a switch that is newer than Laggard, the program's own --export is rewritten.

Trigger: a plug-in gives the real srun a switch and an option with a value. In a script, an --export of the program's
that assigns LD_PRELOAD was changed after any option. CONTROL=1 has an old switch, and no such assignment.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

# The symbols and the table that Slurm's plug-ins for srun's options have.
PLUG_IN = r"""
const char plugin_name[] = "new", plugin_type[] = "spank";
const unsigned plugin_version = VERSION;
int slurm_spank_init(void) { return 0; }
struct { char *name, *value, *usage; int has_value, number; void* call; } spank_options[] = {
    {"new-switch", 0, "", 0, 1, 0}, {"new-value", "X", "", 1, 2, 0}, {0}};
"""


def scenario(site):
    Path("new.c").write_text(PLUG_IN)
    Path("plugstack.conf").write_text(f"optional {site.folder}/new.so\n")
    site.start_slurm()
    version = sum(int(part) << shift for part, shift in zip(site.must("srun -V").split()[-1].split("."), (16, 8, 0)))
    site.must(f"cc -shared -fPIC -DVERSION={version} new.c -o new.so")
    Path("rank").write_text('#!/bin/sh\necho "$*|${LAGGARD_RINGS:+rings}" > saw')
    Path("rank").chmod(0o755)
    cases = [("--exact", "--export out.csv")] if CONTROL else [
        ("--new-switch", "--export out.csv"), ("--new-value sh --export=NONE --new-sw", "--export=csv"),
        ("-n 1", "--export=ALL,LD_PRELOAD=")]
    wrong = []
    for options, arguments in cases:
        Path("script").write_text(launch := f"srun {options} ./rank {arguments}")
        for command in launch, "sh script":
            site.must(f"rm -f saw; salloc -N1 $L run -- {command}")
            if (saw := Path("saw").read_text().strip()) != f"{arguments}|rings":
                wrong.append((options, command.split()[0], saw))
    return not wrong, f"expected each rank to have its own arguments, and our variables; wrong were {wrong}"


main(scenario, hosts=1)
