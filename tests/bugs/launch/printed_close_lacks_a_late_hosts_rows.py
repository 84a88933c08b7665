#!/usr/bin/python3
"""A host's tracer is paused from before the launch until `run` has returned. It then keeps all its rows beside the
trace, but the printed `close` leaves them out, so no step is saved.

Promise: L8, the printed `close` completes the trace; a pause may cost time, but no data.
Trigger: n2's tracer is paused before its ranks record. CONTROL=1 pauses it just after its agent has started.
Cause: such rows lie under another name. Only the writer of the first trace adopts them, and `close` never does.
"""
import signal
import time
from pathlib import Path

from lib.batch_jobs import run_printed_closes, saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    def on_n2(*roles):
        return set(site.on("n2")) & set(site.roles(*roles))

    Path("rank").write_text("until [ -e go ]; do sleep 0.1; done; exec ./stepper 30 100")
    run = site.start("$L run --out t.lag -- mpiexec.mpich -hosts n0,n1,n2,n3 -n 4 sh rank", "job.out")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    if CONTROL:
        Path("go").touch()
        need(until(lambda: on_n2("agent"), 20), "no agent started")
    paused = on_n2("host", "agent", "store", "aggregator")
    send(paused, signal.SIGSTOP)
    Path("go").touch()
    need(run.wait(90) == 0, "the job did not run")
    send(paused, signal.SIGCONT)
    need(until(lambda: any(Path().glob("*.rows/n2")), 30), "n2 kept no rows")
    print(what_run_said("job.out"), *Path().glob("*.rows/*"), sep="\n")
    run_printed_closes(site)
    came = saved_steps(site)
    return 30 in came.values(), f"expected 30 saved steps after the printed `close`; came {came}"


main(scenario, hosts=4)
