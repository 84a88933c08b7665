#!/usr/bin/python3
"""Where MPICH has a range of ports, a program without MPI fills the empty place of the failed launch before it, so its
own launch gets no step.

Promise: L3, each launch gets its own trace.
Trigger: MPIEXEC_PORT_RANGE is set, and the first launch's rank 0 does not start. CONTROL=1 sets no range.
Cause: both have one name, and without MPI a late rank looks like one whose login was slow.
"""
from pathlib import Path

from lib.batch_jobs import saved_steps
from lib.launcher import CONTROL, main, need


def scenario(site):
    Path("script").write_text("""mpiexec.mpich -n 3 sh -c '[ $PMI_RANK = 0 ] || ./stepper 10 50'
        sleep 3
        COUNTS=$PWD/count mpiexec.mpich -n 3 ./stepper 40 50""")
    print(site.sh(f"{'' if CONTROL else 'MPIEXEC_PORT_RANGE=50000:50100'} $L run --out t.lag -- bash script")[1])
    need(site.whole_steps("count", 3) == 40, "the second launch did not run")
    came = saved_steps(site)
    return came == {"t.lag": 0, "t.launch2.lag": 40}, f"expected no step, and then the second launch's 40; came {came}"


main(scenario)
