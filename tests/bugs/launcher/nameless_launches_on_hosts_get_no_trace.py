#!/usr/bin/python3
"""Two nameless launches that overlap on several hosts get no trace, though their commands tell them apart.

Trigger: a script starts two ranks by a remote shell, one on each host, and a second later two more with other
arguments. Two further launches reach the second host in the opposite order, and must not be saved mixed.
CONTROL=1 gives each launch a name.
"""
from pathlib import Path

from lib_launcher import CONTROL, main


def scenario(site):
    def rank(number, steps):
        name = f"LAGGARD_LAUNCH_NAME={steps}" if CONTROL else ""
        return f"sh on n{number} {name} RANK={number} WORLD_SIZE=2 ./stepper {steps} 50 &\n"

    pause, came = "sleep 1\n", {}
    for name, script in [("t", rank(0, 100) + rank(1, 100) + pause + rank(0, 90) + rank(1, 90)),
                         ("u", rank(0, 100) + rank(1, 90) + pause + rank(0, 90) + rank(1, 100))]:
        Path("script").write_text(script + "wait\n")
        print(site.must(f"$L run --out {name}.lag {site.reach_hosts()} -- bash script"))
        came[name] = sorted(site.saved(path) for path in Path().glob(f"{name}*.lag"))
    return (came["t"] == [90, 100] and came["u"] in ([], [90, 100]),
            f"expected traces of 90 and 100 steps, or of the last two none; came {came}")


main(scenario, hosts=2)
