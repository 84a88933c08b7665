#!/usr/bin/python3
"""A host keeps its rows only once. A rank that starts there afterwards is in no file, so every step is lost.

A host runs two ranks of an ensemble one after the other, and is cut off from the middle of the first until after the
job. Between the two it keeps its rows. The second rank's are never kept, though its host and the disk are sound. So the
printed `close` can never complete the trace.

Promise: L8 (unsaved rows go to RUN.JOB.rows wherever the network is cut, and the printed `close` completes the trace).
Trigger: a cut of over 15 s at a moment when none of the host's ranks runs. CONTROL=1 starts the second rank before the
first ends.
Cause: a supervisor kept its rows once, and a file's existence counted as having them.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.kept import printed_close, saved_in
from lib.orders import build

STEPS = 300


def scenario(site):
    build(site.folder)
    Path("second").write_text("export LAGGARD_WINDOWS=steps\n./rank 1 3 s:100:90 t:midway s:100:210 &\n"
                              f"{'sleep 25' if CONTROL else 'wait; sleep 2'}\n./rank 2 3 s:10:{STEPS}\nwait\n")
    Path("job").write_text(f"export LAGGARD_WINDOWS=steps LAGGARD_LAUNCH_NAME=a\n"
                           f"./rank 0 3 s:110:{STEPS} &\nsh on n0 sh second\nwait\n")
    job = site.start(f"exec $L run --no-mpi --out t.lag --work-dir work {site.reach_hosts()} -- sh job")
    need(until(Path("midway").exists, 40), "the job did not run")
    site.must("ip link set n0 nomaster")
    job.wait(90)
    site.must("ip link set n0 master fabric")
    until(lambda: not site.roles("host"), 15)
    said = Path("said").read_text()
    print(said)
    if command := printed_close(said):
        print(site.sh(command)[1])
    saved = max((saved_in(site.windows(trace)) for trace in Path().glob("t*.lag")), default=0)
    return saved == STEPS, f"expected {STEPS} steps from `run` or its `close`; came {saved}"


main(scenario, hosts=4)
