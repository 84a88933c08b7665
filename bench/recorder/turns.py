#!/usr/bin/python3
"""Measures how much `laggard run` slows any command, by letting a traced and an untraced copy take turns.

A machine's speed drifts by some percent from one run to the next, but hardly within a tenth of a second. So one
copy is stopped, with its tracer, while the other runs. A copy's time is what it was given between the first and
the last line of its output that match --mark. The clock goes on for a stopped tracer, which therefore does its
periodic work twice as often as it would: where that work takes the ranks' cores, the result is too high.
"""

import argparse
import contextlib
import os
import random
import re
import select
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from paired import add_round_flags, application_cores, check_traced, interval, on_cores, under_tracer

TURN_SECONDS = (0.08, 0.12)  # Drawn anew each time, so as not to keep step with anything.
SEARCHES = 10  # For new processes, in the turns from the first mark on.


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Copy:
    def __init__(self, command: list[str], mark: str) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.mark = re.compile(mark.encode(), re.MULTILINE)
        self.tracer: list[int] = []
        self.ranks: list[int] = []
        self.seconds = 0.0
        self.marks: list[float] = []
        self.output = b""
        self.marked_turns = 0
        self.ended = False
        self.take_turn(TURN_SECONDS[0])

    def find_processes(self) -> None:
        """Launchers and shells go on, since they only wait, and pass some signals on."""
        with contextlib.suppress(psutil.NoSuchProcess):
            found = psutil.Process(self.process.pid).children(recursive=True)
            parents = {process.ppid() for process in found}
            tracer = [process.pid for process in found if process.name() == "laggard"]
            ranks = [process.pid for process in found if process.pid not in parents.union(tracer)]
            signal_all(list({*self.tracer, *self.ranks} - {*tracer, *ranks}), signal.SIGCONT)
            self.tracer, self.ranks = tracer, ranks

    def go_on(self) -> None:
        signal_all(self.tracer + self.ranks, signal.SIGCONT)

    def take_turn(self, seconds: float) -> None:
        assert self.process.stdout is not None
        pipe = self.process.stdout.fileno()
        signal_all(self.ranks, signal.SIGCONT)
        start = time.monotonic()
        signal_all(self.tracer, signal.SIGCONT)
        while not self.ended and (left := start + seconds - time.monotonic()) > 0:
            if select.select([pipe], [], [], left)[0]:
                text = os.read(pipe, 1 << 16)
                self.ended = not text
                self.output += text
                if self.mark.search(text):
                    self.marks.append(self.seconds + time.monotonic() - start)
        self.seconds += time.monotonic() - start
        signal_all(self.ranks + self.tracer, signal.SIGSTOP)
        if self.marked_turns < SEARCHES:
            self.marked_turns += bool(self.marks)
            self.find_processes()
            signal_all(self.ranks + self.tracer, signal.SIGSTOP)

    def marked_seconds(self) -> float:
        if self.process.wait() != 0 or len(self.marks) < 2:
            raise SystemExit("the command failed, or printed no two marks:\n" + self.output[-2000:].decode())
        return self.marks[-1] - self.marks[0]


def slowdown_percent(plain: list[str], traced: list[str], mark: str, traced_first: bool) -> tuple[float, float]:
    """Also gives the untraced copy's seconds."""
    copies = [Copy(command, mark) for command in ([traced, plain] if traced_first else [plain, traced])]
    try:
        while running := [copy for copy in copies if not copy.ended]:
            turn = random.uniform(*TURN_SECONDS)
            for copy in running:
                copy.take_turn(turn)
    finally:
        for copy in copies:
            copy.go_on()
    seconds = [copy.marked_seconds() for copy in (copies[::-1] if traced_first else copies)]
    return 100 * (seconds[1] / seconds[0] - 1), seconds[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_round_flags(parser)
    parser.add_argument("--mark", required=True, help="a regular expression")
    parser.add_argument("--control", action="store_true", help="trace neither copy")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    plain = on_cores(application_cores(options)) + options.command
    if options.spare_cores:  # Or the tracer would wake on the cores of the stopped ranks, and stay there.
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(application_cores(options)))
    laggard = options.build.resolve() / "laggard"
    rounds = list(np.load(options.pool)["rounds"]) if options.pool and options.pool.exists() else []
    with tempfile.TemporaryDirectory() as scratch:
        trace = Path(scratch) / "run.lag"
        for _ in range(options.rounds):
            traced = plain if options.control else under_tracer(laggard, trace) + plain
            rounds.append(slowdown_percent(plain, traced, options.mark, len(rounds) % 2 == 1))
            if not options.control:
                check_traced(laggard, trace)
    if options.pool:
        np.savez(options.pool, rounds=rounds)
    slowdowns, seconds = np.array(rounds).T
    print(f"{len(rounds)} rounds of {seconds.mean():.1f} s, from {slowdowns.min():+.2f}% to {slowdowns.max():+.2f}%;"
          f" slowdown {interval(slowdowns, '%')}")


if __name__ == "__main__":
    main()
