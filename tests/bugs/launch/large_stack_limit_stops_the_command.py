#!/usr/bin/python3
"""Under a limit on stacks that is beyond the limit on memory, `run` refuses to start the command.

Trigger: `ulimit -s 200000000 -v 100000000`, as some sites set for Fortran programs. No thread can then start with
the usual stack. CONTROL=1 leaves the limits alone.
"""
import os

from lib.launcher import CONTROL, main


def scenario(site):
    status, said = site.sh(("" if CONTROL else "ulimit -s 200000000 -v 100000000; ")
                           + "$L run --out t.lag -- ./stepper 20 10")
    print(said)
    saved = site.saved("t.lag") if os.path.exists("t.lag") else 0
    return status == 0 and saved == 20, f"expected status 0 and 20 steps; came {status} and {saved}"


main(scenario)
