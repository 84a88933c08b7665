#!/usr/bin/python3
"""Two nameless launches that each lack a rank are mixed in one trace, unmarked.

Trigger: two launches of two ranks begin 0.5 s apart under a bare shell. The first lacks rank 1, and the second rank
0.
CONTROL=1 gives each launch a LAGGARD_LAUNCH_NAME.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    def name(text):
        return f"LAGGARD_LAUNCH_NAME={text}" if CONTROL else ""

    Path("script").write_text(
        f"{name('a')} RANK=0 WORLD_SIZE=2 ./stepper 50 20 &\nsleep 0.5\n"
        f"{name('b')} RANK=1 WORLD_SIZE=2 ./stepper 50 20\nwait\n"
    )
    print(site.must("$L run --out t.lag -- bash script"))
    saved = sum(site.saved(path) for path in Path().glob("t*.lag"))
    return saved == 0, f"expected no saved step, since neither launch had all its ranks; came {saved}"


main(scenario)
