#!/usr/bin/python3
"""If the launcher fails to start the tracer on every host, it is never run again, and the job has no trace.

Promise: L7; docs/running.md, "A process of the tracer [...] fails to start on some host: it is started again".
Trigger: the hosts' launcher fails the first two times. CONTROL=1 lets it work at once.
Cause: the coordinator gave up once its first launcher had failed and no host had joined.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    flag = site.reach_hosts()
    if not CONTROL:
        Path("each").write_text("echo >> tries; [ $(wc -l < tries) -gt 2 ] || exit 1\n" + Path("each").read_text())
    Path("script").write_text("""for rank in 0 1; do
          sh on n$rank LAGGARD_LAUNCH_NAME=a RANK=$rank WORLD_SIZE=2 ./stepper 30 100 &
        done; wait; until [ -e go ]; do sleep 0.1; done""")
    run = site.start(f"$L run --out t.lag {flag} -- sh script")
    until(Path("t.lag").exists, 60)
    Path("go").touch()
    need(run.wait(90) == 0, "the job failed")
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 30, f"expected 30 saved steps; came {saved}"


main(scenario, hosts=2)
