#!/usr/bin/python3
"""A command loses its trace if it first empties the folder of `--out`, or ends by removing its own folder.

Trigger: the script starts with `rm -rf out/*`, before the hosts have read the secret. Another removes the folder that
it was started in, whose parent is to get the trace.
CONTROL=1 removes nothing.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

REMOVE = "true" if CONTROL else "rm -rf"


def scenario(site):
    flags = site.reach_hosts()
    Path("each").write_text("sleep 1\n" + Path("each").read_text())
    site.must("mkdir out scratch")
    print(site.must(f"$L run --out out/t.lag {flags} -- sh -c '{REMOVE} out/*; sh on n0 ./stepper 20 10'"))
    said = site.must(f"cd scratch; $L run --out ../u.lag -- sh -c 'cd ..; ./stepper 20 10; {REMOVE} scratch'")
    print(said)
    came = [site.saved("out/t.lag"), site.saved("u.lag"), "wrote ../u.lag" in said,
            [str(path) for path in Path().glob("u.lag.work-*")], Path("scratch").exists()]
    return (came == [20, 20, True, [], CONTROL],
            f"expected 20 steps twice, word of the second, and no folder left; came {came}")


main(scenario, hosts=1)
