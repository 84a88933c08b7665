#!/usr/bin/python3
"""Two nameless launches of one command that overlap on several hosts get no trace.

This limit is inherent. The script checks that they are refused, with the advice to name them.
Trigger: a script starts two ranks by a remote shell, one on each host, and a second later the same again.
CONTROL=1 gives each launch a name.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    def launch(name):
        return "".join(f"sh on n{rank} {f'LAGGARD_LAUNCH_NAME={name}' * CONTROL} RANK={rank} WORLD_SIZE=2 "
                       "./stepper 60 50 &\n" for rank in range(2))

    Path("script").write_text(launch("a") + "sleep 1\n" + launch("b") + "wait\n")
    print(said := site.must(f"$L run --out t.lag {site.reach_hosts()} -- bash script"))
    came = [site.saved(path) for path in Path().glob("t*.lag")]
    if CONTROL:
        return came == [60, 60], f"expected two traces of 60 steps; came {came}"
    advised = "LAGGARD_LAUNCH_NAME" in said
    return not came and advised, f"expected no trace, and the advice; came {came} and {advised}"


main(scenario, hosts=2)
