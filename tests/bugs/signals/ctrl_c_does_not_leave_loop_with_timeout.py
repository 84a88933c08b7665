#!/usr/bin/python3
"""At a terminal, Ctrl-C does not end a loop over `laggard run -- timeout 1h PROGRAM`: the next case starts.

Trigger: `for n in 1 2; do laggard run -- timeout 1h PROGRAM; done`, typed at bash, and Ctrl-C. Without `run` that
ends the loop.
CONTROL=1 leaves `timeout` out.
"""
import threading
import os
import time
from pathlib import Path

from lib.launcher import CONTROL, interactive_bash, main, need, until


def cases_started(site, words):
    site.must("rm -f started.* over")
    terminal = interactive_bash()
    threading.Thread(target=lambda: [None for _ in iter(lambda: os.read(terminal, 4096), b"")], daemon=True).start()
    os.write(
        terminal, f"PROMPT_COMMAND='test -e started.1 && touch over'; for n in 1 2; do {words} $n; done\n".encode()
    )
    need(until(Path("started.1").exists, 20), "the program did not start")
    time.sleep(2)
    os.write(terminal, b"\x03")
    need(until(lambda: Path("over").exists() or Path("started.2").exists(), 40), "Ctrl-C did nothing")
    return len(list(Path().glob("started.*")))


def scenario(site):
    Path("case").write_text("#!/bin/sh\ntouch started.$1\nexec ./stepper 100000 50\n")
    Path("case").chmod(0o755)
    command = ("" if CONTROL else "timeout 1h ") + "./case"
    need(cases_started(site, command) == 1, "Ctrl-C does not end the loop without `run`")
    started = cases_started(site, "$L run -- " + command)
    return started == 1, f"expected Ctrl-C to end the loop in its first case, as without `run`; {started} started"


main(scenario)
