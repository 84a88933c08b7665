#!/usr/bin/python3
"""A script that stops its helpers with `kill 0` loses all launches from 15 s later on, and nothing says so.

Trigger: `trap '' TERM; kill 0` between two launches, the usual way to end a script's background monitors.
CONTROL=1 sends SIGUSR1 instead.
"""
from lib.launcher import CONTROL, main, second_launch_of


def scenario(site):
    name = "USR1" if CONTROL else "TERM"
    script = f"./stepper 20 10; trap '' {name}; kill -{name} 0; sleep 20; ./stepper 30 10\n"
    saved, said = second_launch_of(site, script)
    warned = any(word in said for word in ("SIGTERM", "untraced", "not traced"))
    return saved == 30 or warned, f"expected the second launch's 30 steps, or a warning; came {saved} and {warned}"


main(scenario)
