"""One traced run of a drawn program, with its exact values, and the marks that statements about it have earned."""

import json
import subprocess
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from program import Array, Program, Run

Record = dict[str, Any]


@dataclass
class Marks:
    true: int = 0
    false: list[tuple[str, str]] = field(default_factory=list)  # Each one's kind, and what is wrong.
    # Things that may miss now and then, such as savings: the kind, whether it was met, and the figures.
    aims: list[tuple[str, bool, str]] = field(default_factory=list)

    def check(self, kind: str, holds: Any, detail: str = "") -> None:
        if holds:
            self.true += 1
        else:
            self.false.append((kind, detail))

    def near(self, kind: str, told: float, true: float, share: float, slack: float = 0, detail: str = "") -> None:
        self.check(kind, abs(told - true) <= share * abs(true) + slack, f"{told:.4g} for {true:.4g} {detail}")

    def aim(self, kind: str, met: Any, detail: str = "") -> None:
        self.aims.append((kind, bool(met), detail))


class Tracing:
    """How a program's runs are traced: by steps or ticks, with a clock or without, and on what budget."""

    def __init__(self, program: Program, wall: float, laggard: Path, writer: Path) -> None:
        self.program, self.laggard, self.writer = program, laggard, writer
        random = program.random
        self.kind = str(random.choice(["replay", "clock", "ticks", "budget", "windows"], p=[.3, .3, .15, .15, .1]))
        if program.long:
            self.kind = "replay"
        self.tick: float = 1e7 * 2.0 ** np.ceil(np.log2(max(wall / random.uniform(150, 900) / 1e7, 1)))
        self.window_steps = int(random.choice([2, 4, 8, 16]))
        self.budget_share = random.uniform(0.25, 0.8)

    def write(self, run: Run, path: Path) -> Array:
        """Returns the exact values of the trace."""
        program = self.program
        values: Array = np.rint(program.in_ticks(run, self.tick) if self.kind == "ticks" else run.values)
        np.save(path.with_suffix(".npy"), values.astype(np.int64))
        words: list[object] = [path.with_suffix(".npy"), "--out", path, "--region-names", ",".join(program.names),
                               "--wait-regions", ",".join(program.names[region] for region in program.waits)]
        if self.kind in ("replay", "budget"):
            if program.host_ranks:
                hosts = path.with_suffix(".hosts")
                hosts.write_text("".join(f"host{rank // program.host_ranks}\n" for rank in range(program.ranks)))
                words += ["--host-file", hosts]
            call(self.laggard, "replay", *words)
            if self.kind == "budget":
                budget = max(int(path.stat().st_size * self.budget_share), 20_000)
                path.unlink()
                call(self.laggard, "replay", *words, "--budget", budget)
        elif self.kind == "ticks":
            call(self.writer, *words, "--host-ranks", program.host_ranks, "--tick-ns", int(self.tick))
        else:
            lengths = np.diff(np.rint(run.ends.max(1)), prepend=0).astype(int)
            call(self.writer, *words, "--host-ranks", program.host_ranks, "--wall-ns", ",".join(map(str, lengths)),
                 "--window-steps", self.window_steps if self.kind == "windows" else 1)
        return values


class Truth:
    def __init__(self, tracing: Tracing, run: Run, path: Path) -> None:
        self.tracing, self.program, self.run, self.path = tracing, tracing.program, run, path
        self.values = tracing.write(run, path)
        self.by_ticks = tracing.kind == "ticks"
        self.saved = np.zeros(len(self.values), bool)
        self.summed = False  # Whether some steps are only known together.
        for window in self.ask("windows"):
            self.saved[window["first_step"]:][:window["steps"]] = window["state"] == "saved"
            self.summed |= window["state"] == "saved" and window["steps"] > 1

    @cached_property
    def lingering(self) -> Array:
        return self.program.lingering()

    def text(self, command: str, *words: object) -> str:
        return call(self.tracing.laggard, command, self.path, *words)

    def ask(self, command: str, *words: object) -> list[Record]:
        return [json.loads(line) for line in self.text(command, *words, "--json").splitlines()]

    def column(self, name: str) -> int:
        return self.program.names.index(name)

    def program_steps(self, first: int, count: int) -> slice:
        """The program's steps that those of the trace overlap."""
        if not self.by_ticks:
            return slice(first, first + count)
        begin, end = self.tracing.tick * first, self.tracing.tick * (first + count)
        return slice(int(np.searchsorted(self.run.ends.max(1), begin)),
                     int(np.searchsorted(self.run.ends.min(1), end)) + 1)


def call(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=120)
    if done.returncode != 0:
        raise RuntimeError(f"{words[:2]} failed: {done.stderr.strip()[-300:]}")
    return done.stdout


def numbers_in(text: str) -> list[int]:
    """Of a list such as "0-15,32"."""
    ends = [part.split("-") for part in text.split(",")]
    return [number for end in ends for number in range(int(end[0]), int(end[-1]) + 1)]
