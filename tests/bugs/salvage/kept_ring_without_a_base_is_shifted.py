#!/usr/bin/python3
"""In ticks, the kept rows of a host that never heard the run's clock are saved half a minute from the others'.

Trigger: as in kept_rows_wait_for_a_clock, but in ticks. While that bug lasts, nothing is saved; 3fb2dee has the
shift.
CONTROL=1 breaks the routes 3 s after the ranks have started, when the agent has heard the clock.
"""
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
    job = site.start(f"LAGGARD_WINDOWS=clock $L run --no-mpi --work-dir w --out t.lag {site.reach_hosts()} -- sh job")
    need(until(lambda: len(site.roles("host")) >= 10, 20), "the hosts did not start")
    time.sleep(2)  # So that hosts without ranks get the stores and aggregators.
    Path("go").touch()
    if CONTROL:
        time.sleep(3)
        break_routes()
    need(job.wait(100) == 0, "the job failed")
    said = Path("said").read_text()
    print(said)
    was_read = any("reads segment" in log.read_text() for log in Path("w/logs").iterdir())
    need(was_read or "keeping its last rows on disk" in said, "no rows were kept")
    need(CONTROL or "never heard the run's clock" in site.sh("$L info t.lag")[1], "no rows were placed by a calendar")
    seconds = sum(window["wall_ns"] for window in site.windows("t.lag") if window["state"] == "saved") / 1e9
    return 4.9 < seconds < 15, f"expected a saved run of about 5 s; came one of {seconds:.1f} s"


main(scenario, hosts=4)
