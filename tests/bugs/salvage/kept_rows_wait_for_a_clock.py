#!/usr/bin/python3
"""Kept rows can never be saved, by `run` or by its printed `close`, if one host's agent never heard from the tree.

Trigger: one host with a rank reaches `run`'s host and the shared disk, but not the hosts of the aggregators. An
agent that hangs from its start does the same.
CONTROL=1 breaks the routes 3 s after the ranks have started, when the agent has heard the clock.
"""
import re
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

STEPS = 100


def scenario(site):
    def break_routes():
        site.must("./rsh n3 'for host in 10 11 12; do ip route add blackhole 192.0.2.$host; done'")

    Path("job").write_text(
        f"""
until [ -e go ]; do sleep 0.1; done
RANK=0 WORLD_SIZE=2 ./stepper {STEPS} 50 &
sh on n3 RANK=1 WORLD_SIZE=2 ./stepper {STEPS} 50 &
wait
"""
    )
    if not CONTROL:
        break_routes()
    job = site.start(f"$L run --no-mpi --work-dir work --out t.lag {site.reach_hosts()} -- sh job")
    need(until(lambda: len(site.roles("host")) >= 10, 20), "the hosts did not start")
    time.sleep(2)  # So that hosts without ranks get the stores and aggregators.
    Path("go").touch()
    if CONTROL:
        time.sleep(3)
        break_routes()
    need(job.wait(100) == 0, "the job failed")
    said = Path("said").read_text()
    print(said)
    was_read = any("reads segment" in log.read_text() for log in Path("work/logs").iterdir())
    need(was_read or "keeping its last rows on disk" in said, "no rows were kept")
    saved, closed = site.saved("t.lag"), ""
    if advice := re.search(r"laggard (close .*) --out", said):
        output = site.sh(f"$L {advice[1]} --out closed.lag")[1]
        closed = f", and {site.saved('closed.lag')} from the printed close, which said: {output.strip()}"
    return saved == STEPS, f"expected {STEPS} saved steps; came {saved} from run{closed}"


main(scenario, hosts=4)
