#!/usr/bin/python3
"""Two nameless launches that overlap on several hosts get no trace, though their commands tell them apart.

Trigger: a script starts two ranks by a remote shell, one on each host, and a second later two more with other
arguments, or only another MASTER_PORT. Two further launches reach the second host in the opposite order, and must not
be saved mixed. CONTROL=1 gives each launch a name.
"""
from pathlib import Path

from lib.launcher import CONTROL, main


def scenario(site):
    def rank(number, steps, by_port):
        name = f"LAGGARD_LAUNCH_NAME={steps}" if CONTROL else ""
        command = f"MASTER_PORT={steps} ./stepper 80" if by_port else f"./stepper {steps}"
        return f"sh on n{number} {name} RANK={number} WORLD_SIZE=2 {command} 50 &\n"

    came = {}
    for name, order, by_port in [("t", [100, 100, 90, 90], False), ("u", [100, 90, 90, 100], False),
                                 ("v", [100, 100, 90, 90], True)]:
        ranks = [rank(place % 2, steps, by_port) for place, steps in enumerate(order)]
        Path("script").write_text("".join([*ranks[:2], "sleep 1\n", *ranks[2:], "wait\n"]))
        print(site.must(f"$L run --out {name}.lag {site.reach_hosts()} -- bash script"))
        came[name] = sorted(site.saved(path) for path in Path().glob(f"{name}*.lag"))
    return (came["t"] == [90, 100] and came["u"] in ([], [90, 100]) and came["v"] == [80, 80],
            f"expected traces of 90 and 100 steps, then the same or none, then two of 80; came {came}")


main(scenario, hosts=2)
