#!/usr/bin/python3
"""Two nameless launches of one size that overlap get no trace, though they did not mix.

Trigger: a shell starts two ranks, and 0.8 s later two more, while the first two still run.
CONTROL=1 starts the second launch after the first has ended.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    pair = "for r in 0 1; do RANK=$r WORLD_SIZE=2 ./stepper 100 20 & done"
    Path("script").write_text(f"{pair}\n{'wait; sleep 2' if CONTROL else 'sleep 0.8'}\n{pair}\nwait\n")
    print(site.must("$L run --out t.lag -- bash script"))
    whole = sum(site.saved(path) == 100 for path in Path().glob("t*.lag"))
    return whole == 2, f"expected 2 traces; came {whole}"


main(scenario)
