#!/usr/bin/python3
"""If a script's `kill 0` comes from a subshell or a stage's script, later launches get no trace, and nothing says
so.

Trigger: as in scripts_own_kill_0_ends_tracing, but the stage is a subshell: `trap '' TERM; (./stage; kill 0)`.
CONTROL=1 leaves the subshell out.
"""
from lib.launcher import CONTROL, main, second_launch_of


def scenario(site):
    stage = "./stepper 20 10; kill 0;" if CONTROL else "(./stepper 20 10; kill 0);"
    saved, said = second_launch_of(site, f"trap '' TERM; {stage} sleep 20; ./stepper 30 10\n")
    warned = any(word in said for word in ("SIGTERM", "untraced", "not traced"))
    return saved == 30 or warned, f"expected the second launch's 30 steps, or a warning; came {saved} and {warned}"


main(scenario)
