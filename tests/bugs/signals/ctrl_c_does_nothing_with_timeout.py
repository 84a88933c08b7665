#!/usr/bin/python3
"""At a terminal, `laggard run -- timeout 1h PROGRAM` ignores Ctrl-C.

Trigger: a command that puts itself in a process group of its own, as GNU timeout does. Typed at a shell it leads
the foreground group already, so nothing changes. Under `run` it leaves that group.
CONTROL=1 leaves `timeout` out.
"""
import os
from pathlib import Path

from lib.launcher import CONTROL, interactive_bash, main, need, processes, until


def stops_at_ctrl_c(site, words):
    site.must("rm -f count.*")
    terminal = interactive_bash(COUNTS="count")
    os.write(terminal, words.encode() + b"\n")
    need(
        until(lambda: any(int(file.read_text() or 0) > 10 for file in Path().glob("count.*")), 20),
        "the program did not start",
    )

    def runs():
        return any(words[0] == "./stepper" for _, words in processes().values())

    for _ in range(3):
        os.write(terminal, b"\x03")
        if until(lambda: not runs(), 2):
            return True
    return False


def scenario(site):
    command = ("" if CONTROL else "timeout 1h ") + "./stepper 100000 50"
    need(stops_at_ctrl_c(site, command), "Ctrl-C does not stop the command by itself")
    stops = stops_at_ctrl_c(site, "$L run -- " + command)
    return (
        stops,
        f"expected Ctrl-C to stop the program, as without `run`; it {'did' if stops else 'still runs after three'}",
    )


main(scenario)
