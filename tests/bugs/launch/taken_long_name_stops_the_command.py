#!/usr/bin/python3
"""If a run's name has 127 or 128 characters and is taken, `run` exits with 1 and never starts the command.

Promises: a name has up to 128 characters (docs/stores.md); if it is taken, the run gets another (docs/running.md).
Trigger: two jobs in turn give long-lived stores one name of 128 characters. With CONTROL=1 it has 120.
Cause: reserve_name in src/launch/recording.cc adds `.2` without shortening the name, and then refuses the result.
"""

from lib.stores import CONTROL, Stores, main


def case(laggard):
    stores, name = Stores(laggard), "n" * (120 if CONTROL else 128)
    stores.record(name, 16, "first.lag")
    command = [laggard.build_program(), 2, 16, -1, 5]
    status = laggard.start_job("a", ["--cluster", stores.file, "--run", name], command).wait(60)
    print(open("a/run.txt").read())
    runs = len(stores.listing("run"))
    return (status, runs) == (0, 2), f"expected status 0 and two runs; came {status} and {runs}"


main(case)
