#!/usr/bin/python3
"""If `laggard` is rebuilt, upgraded or removed while a job runs, no later launch gets its roles.

Trigger: the program's file is replaced before a launch that outlasts its ring.
CONTROL=1 leaves it alone.
"""
from pathlib import Path

from lib.launcher import BUILD, CONTROL, main, need, until


def scenario(site):
    site.must(f"mkdir bin; cp -a $L {BUILD}/signal-witness {BUILD}/liblaggard*.so* bin")
    job = site.start("LAGGARD_RING_BYTES=40000 exec bin/laggard run --out t.lag -- "
                     "sh -c 'until [ -e go ]; do sleep 0.1; done; ./stepper 800 10'")
    need(until(lambda: len(site.roles("host")) == 2, 30), "the host did not start")
    if not CONTROL:
        site.must("cp /bin/false bin/new; mv bin/new bin/laggard")
    Path("go").touch()
    job.wait(100)
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 800, f"expected 800 saved steps; came {saved}"


main(scenario)
