#!/usr/bin/python3
"""A script removes the folder of `--out` once a launch's trace is there, and makes it again for the next. Its `mkdir`
fails, since the tracer has made that folder for its logs.

Promise: L1, the command keeps its status.
Trigger: 3 s pass between `rm` and `mkdir`. With CONTROL=1 the script uses `mkdir -p`.
Cause: the logs made their folder again, with its parents.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    Path("out").mkdir()
    # A role's last words may reach its log only after the folder has gone. The `echo` makes sure of some.
    Path("script").write_text(f"""./stepper 10 10
        until [ -e out/t.lag ] && ! pgrep -f 'laggard [s]tore'; do sleep 0.05; done
        until rm -rf out; do sleep 0.1; done
        for host in $(pgrep -f 'laggard [h]ost'); do echo last >> /proc/$host/fd/2; done
        sleep 3; mkdir {"-p" * CONTROL} out && ./stepper 20 10""")
    status, said = site.sh("$L run --work-dir out/work --out out/t.lag -- sh script")
    print(said)
    came = status, site.saved("out/t.launch2.lag"), site.sh("grep -qr last out/work/logs")[0] == 0
    return came == (0, 20, True), f"expected status 0, 20 steps and the log's line; came {came}"


main(scenario)
