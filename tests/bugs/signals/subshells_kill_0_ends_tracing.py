#!/usr/bin/python3
"""A script whose subshell stops its helpers with `kill 0` loses all launches from 15 s later on.

Trigger: `trap '' TERM`, and then `kill 0` in a subshell that is gone at once, in one that stays, and by /bin/kill.
CONTROL=1 sends SIGUSR1 instead.
"""
from lib.launcher import CONTROL, main, second_launch_of


def scenario(site):
    name = "USR1" if CONTROL else "TERM"
    kill = f"kill -{name} 0"
    # While `run` is held, the sender is sure to be gone before it looks.
    saved, _ = second_launch_of(site, f"""./stepper 20 10; trap '' {name}
        ({kill}); sleep 0.5; ({kill}; sleep 0.5; true); /bin/{kill}; sleep 0.5
        kill -STOP $PPID; ({kill}); kill -CONT $PPID
        sleep 20; ./stepper 30 10
    """)
    return saved == 30, f"expected the second launch's 30 steps; came {saved}"


main(scenario)
