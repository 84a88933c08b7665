#!/usr/bin/python3
"""Under `run`, a script's `kill -- -$$` finds no group, so its helpers live on and its `wait` hangs for ever.

Trigger: a common way to end a script's background monitors, in a script that is started from a prompt or by setsid.
CONTROL=1 runs the script without `run`.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("job.sh").write_text("sleep 1000 & ./stepper 20 10; touch stepped; trap '' TERM; kill -- -$$; wait\n")
    status, said = site.sh(f"setsid -w {'' if CONTROL else '$L run --out t.lag --'} bash job.sh", timeout=20)
    print(said)
    need(Path("stepped").exists(), "the program did not run")
    return status == 0, f"expected the script to end; came {'a hang' if status is None else status}"


main(scenario)
