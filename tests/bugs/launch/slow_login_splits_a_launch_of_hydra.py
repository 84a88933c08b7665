#!/usr/bin/python3
"""One launch of MPICH's mpiexec is split into two traces without a step, if one host's ranks end before another's
start. The program is linked with MPI, as through a library, but its ranks work alone and never call MPI_Init.

Promise: L3, each launch gets its own trace.
Trigger: the login to n1 is slow, and ends 2 s after n0's rank. CONTROL=1 does not delay it.
Cause: a program that was only linked with MPI was held to the lives of an MPI's processes.
"""
from pathlib import Path

from lib.launcher import CONTROL, STEPPER, main, need
from lib.batch_jobs import saved_steps


def scenario(site):
    site.build("linked", STEPPER, "mpicc.mpich -Wl,--no-as-needed")
    delay = "true" if CONTROL else "until grep -qs 20 count.0; do sleep 0.1; done; sleep 2"
    Path("login").write_text(f'#!/bin/sh\ncase " $* " in *" n1 "*) {delay};; esac\nexec $RSH "$@"\n')
    Path("login").chmod(0o755)
    print(site.must("COUNTS=$PWD/count HYDRA_LAUNCHER_EXEC=$PWD/login "
                    "$L run --out t.lag -- mpiexec.mpich -hosts n0,n1 -n 2 ./linked 20 20"))
    need(site.whole_steps("count", 2) == 20, "the ranks did not run")
    saved = saved_steps(site)
    return saved == {"t.lag": 20}, f"expected one trace of 20 steps; came {saved}"


main(scenario, hosts=2)
