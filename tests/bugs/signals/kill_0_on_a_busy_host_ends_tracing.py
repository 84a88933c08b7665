#!/usr/bin/python3
"""On a very busy host, a subshell's `kill 0` can still cost all launches from 15 s later on.

Trigger: the sender is gone when `run` looks, and the witness in the script's group gets no core for over a second.
Here it is stopped. CONTROL=1 lets it run.
"""
from lib.launcher import CONTROL, main, second_launch_of


def scenario(site):
    saved, _ = second_launch_of(site, f"""./stepper 20 10; trap '' TERM
        until witness=$(pgrep -g 0 -x signal-witness); do sleep 0.1; done
        kill -STOP {'' if CONTROL else '$witness'} $PPID; (kill 0); kill -CONT $PPID
        sleep 20; ./stepper 30 10
    """)
    return saved == 30, f"expected the second launch's 30 steps; came {saved}"


main(scenario)
