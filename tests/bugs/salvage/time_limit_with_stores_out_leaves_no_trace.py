#!/usr/bin/python3
"""At a time limit with the long-lived stores silent, the trace comes after Slurm's SIGKILL: no file, and no
command.

Trigger: the stores are cut off, and the program goes on after SIGTERM, as for a checkpoint. SIGKILL follows after
30 s, as by Slurm's default. With CONTROL=1 the program ends at SIGTERM.
"""
import contextlib
import os
import signal
import time

from lib.stores import CONTROL, PROGRAM, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    ignoring = "#include <signal.h>\n" + PROGRAM.replace("  FILE* note", "  signal(SIGTERM, SIG_IGN);\n  FILE* note")
    stores, program = Stores(laggard), laggard.build_program(source=PROGRAM if CONTROL else ignoring)
    before = descendants()
    laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 100000, -1, 5]
    )
    wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 30, "saved steps")
    for store in stores.processes.values():
        store.send_signal(signal.SIGSTOP)
    time.sleep(6)
    for pid in set(descendants()) - set(before):
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGTERM)
    time.sleep(30)
    kill_descendants()
    said = open("a/run.txt").read()
    print(said)
    steps = len(laggard.saved_steps("a/tide.lag"))
    return steps > 0, f"expected a trace within 30 s; it has {steps} steps, and a command: {'laggard close' in said}"


main(case)
