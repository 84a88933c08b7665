#!/usr/bin/python3
"""A host that is cut off before its rank starts keeps its rows apart, and nothing takes them if another host is lost.

Trigger: six hosts. One is cut off just before its rank starts. Another is lost 12 s later, as `close` is told.
That one has no store. CONTROL=1 cuts the first off only after its rank has started.
"""
import re
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until

STEPS = 300


def scenario(site):
    cut = "ip link set n0 nomaster"
    Path("job").write_text(f"""
        export WORLD_SIZE=6 COUNTS=$PWD/count
        sleep 4
        {"" if CONTROL else cut}
        sh on n0 RANK=1 WORLD_SIZE=6 ./stepper {STEPS} 100 &
        sh on n2 RANK=2 WORLD_SIZE=6 COUNTS=$COUNTS ./stepper {STEPS} 100 &
        sh on n1 RANK=3 WORLD_SIZE=6 ./stepper {STEPS} 100 &
        sh on n3 RANK=4 WORLD_SIZE=6 ./stepper {STEPS} 100 &
        sh on n4 RANK=5 WORLD_SIZE=6 ./stepper {STEPS} 100 &
        RANK=0 ./stepper {STEPS} 100 &
        sleep 3
        {cut}
        wait""")
    job = site.start(f"$L run --no-mpi --out t.lag {site.reach_hosts()} -- sh job")
    need(until(lambda: site.whole_steps("count", 1) >= 120, 60), "the ranks did not run")
    lost = next(host for host in site.hosts[1:] if not set(site.on(host)) & set(site.roles("store")))
    site.must(f"ip link set {lost} nomaster")
    for number in (signal.SIGSTOP, signal.SIGKILL):
        send([*site.on(lost), int(Path(f"/run/{lost}.pid").read_text())], number)
    job.wait(150)
    said = Path("said").read_text()
    close = re.search(r"laggard (close .*) \S+", said)
    need(close, f"no command was printed: {said}")
    print(said, site.sh(f"$L {close[1]} whole.lag --gone {lost}")[1])
    saved = site.saved("whole.lag")
    return saved >= STEPS - 50, f"expected all but 50 of {STEPS} steps; came {saved}"


main(scenario, hosts=5)
