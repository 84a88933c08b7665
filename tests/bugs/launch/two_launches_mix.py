#!/usr/bin/python3
"""Two nameless launches that each lack a rank are mixed in one trace.

This limit is inherent. The script checks that they are saved as one launch whose trace says how it was joined, and that
names keep them apart.
Trigger: two launches of two ranks begin 0.5 s apart under a bare shell. The first lacks rank 1, and the second
rank 0. CONTROL=1 runs only the launches with names.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def saved_steps(site, out, first="", second=""):
    Path("script").write_text(
        f"{first} RANK=0 WORLD_SIZE=2 ./stepper 150 20 &\nsleep 0.5\n"
        f"{second} RANK=1 WORLD_SIZE=2 ./stepper 150 20\nwait\n"
    )
    print(site.must(f"$L run --out {out}.lag -- bash script"))
    return sum(site.saved(path) for path in Path().glob(f"{out}*.lag"))


def scenario(site):
    named = saved_steps(site, "named", "LAGGARD_LAUNCH_NAME=a", "LAGGARD_LAUNCH_NAME=b")
    if CONTROL or named:
        return named == 0, f"expected no saved step, since neither launch had all its ranks; came {named}"
    mixed = saved_steps(site, "mixed")
    said = site.must("$L info mixed.lag")
    return (mixed == 150 and "only by beginning together" in said,
            f"expected no saved step with names, and one marked launch of 150 without; came {mixed}, {said}")


main(scenario)
