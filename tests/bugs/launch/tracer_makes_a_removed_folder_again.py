#!/usr/bin/python3
"""A script removes the folder of `--out` during a launch, and makes it again later. Its `mkdir` fails, since the tracer
has made that folder meanwhile.

Promise: L1, the command keeps its status.
Trigger: the trace goes to out/t.lag. CONTROL=1 puts it beside that folder.
Cause: the job's own stores make their folder again, with its parents.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("out").mkdir()
    Path("script").write_text("""./stepper 200 100 &
        until [ -n "$(find . -name cluster.json)" ]; do sleep 0.1; done
        until rm -rf out; do sleep 0.1; done
        wait; touch ran; mkdir out""")
    status, said = site.sh(f"$L run --out {'' if CONTROL else 'out/'}t.lag -- sh script")
    print(said)
    need(Path("ran").exists(), "the script did not run")
    return status == 0, f"expected status 0, as without `run`; came {status}"


main(scenario)
