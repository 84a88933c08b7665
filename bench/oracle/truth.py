"""One traced run of a drawn program, with its exact values, and the marks that statements about it have earned."""

import json
import subprocess
import tempfile
import zlib
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from events import calm, events_of, rows_of
from program import Array, Program, Run
from stated import flags_for

Record = dict[str, Any]
# For each way of tracing that gives detail up, the one that does not.
FULL_DETAIL = {"budget": "replay", "windows": "clock"}


@dataclass
class Marks:
    true: int = 0
    false: list[tuple[str, str]] = field(default_factory=list)  # Each one's kind, and what is wrong.
    # Those of them that were not worded as estimates.
    false_facts: list[tuple[str, str]] = field(default_factory=list)
    # Things that may miss now and then, such as savings: the kind, whether it was met, and the figures.
    aims: list[tuple[str, bool, str]] = field(default_factory=list)
    # Of savings in single steps at full detail: a range's top over its foot.
    widths: list[float] = field(default_factory=list)
    blamed_over_budget: int = 0  # The ranks that are not blamed at full detail.
    notes: list[str] = field(default_factory=list)  # What the program is, and what is true of it.

    def check(self, kind: str, holds: Any, detail: str = "", is_estimate: bool = False) -> None:
        if is_estimate:
            self.aim(f"estimate: {kind}", holds, detail)
        if holds:
            self.true += 1
            return
        self.false.append((kind, detail))
        if not is_estimate:
            self.false_facts.append((kind, detail))

    def near(self, kind: str, told: float, true: float, share: float, slack: float = 0, detail: str = "") -> None:
        self.check(kind, abs(told - true) <= share * abs(true) + slack, f"{told:.4g} for {true:.4g} {detail}")

    def aim(self, kind: str, met: Any, detail: str = "") -> None:
        self.aims.append((kind, bool(met), detail))


class Tracing:
    """How a program's runs are traced: by steps or ticks, with a clock or without, and on what budget."""

    def __init__(self, program: Program, wall: float, laggard: Path, writer: Path, search_steps: int = 0,
                 read_steps: int = 0, statement: str = "none") -> None:
        """With `search_steps`, the report has room for only so many steps, as it has in a large run. With
        `read_steps`, it reads an excerpt of so many, as it does of a long run. `statement` says how well the
        program states its neighbours."""
        self.read_steps, self.statement = read_steps, statement
        self.program, self.laggard, self.writer, self.search_steps = program, laggard, writer, search_steps
        random = program.random
        self.kind = str(random.choice(list(program.tracings), p=list(program.tracings.values())))
        if program.long:
            self.kind = "replay"
        self.tick: float = 1e7 * 2.0 ** np.ceil(np.log2(max(wall / random.uniform(150, 900) / 1e7, 1)))
        self.window_steps = int(random.choice([2, 4, 8, 16]))
        self.budget_share = random.uniform(*program.budget_shares)

    def trace(self, run: Run, kind: str, path: Path) -> Array:
        """Returns the exact values of the trace. One that is at `path` already is kept if it has the same values."""
        values = np.rint(self.program.in_ticks(run, self.tick) if kind == "ticks" else run.values)
        key = " ".join([kind, self.statement,
                        *(str(zlib.crc32(of.tobytes())) for of in [values, *self.program.counts.values()])])
        key_path = path.with_suffix(".key")
        if not (path.exists() and key_path.exists() and key_path.read_text() == key):
            with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
                self._write(run, values, kind, Path(scratch) / path.name)
                (Path(scratch) / path.name).replace(path)
            key_path.write_text(key)
        return np.asarray(values)

    def _write(self, run: Run, values: Array, kind: str, path: Path) -> None:
        program = self.program
        np.save(path.with_suffix(".npy"), values.astype(np.int64))
        words: list[object] = [path.with_suffix(".npy"), "--out", path, "--region-names", ",".join(program.names),
                               "--wait-regions", ",".join(program.names[region] for region in program.waits)]
        words += flags_for(program, self.statement, path.parent)
        if kind in ("replay", "budget"):
            if program.host_ranks:
                hosts = path.with_suffix(".hosts")
                hosts.write_text("".join(f"host{rank // program.host_ranks}\n" for rank in range(program.ranks)))
                words += ["--host-file", hosts]
            for name, counts in program.counts.items():
                np.save(path.with_name(f"{name}.npy"), counts)
                words += ["--counts", f"{name}={path.with_name(name)}.npy"]
            call(self.laggard, "replay", *words)
            if kind == "budget":
                budget = max(int(path.stat().st_size * self.budget_share), 20_000, 5000 + program.ranks)
                path.unlink()
                call(self.laggard, "replay", *words, "--budget", budget)
            return
        words += ["--host-ranks", program.host_ranks]
        if len(program.groups) > 1:
            words += ["--group-names", ",".join(program.groups),
                      "--group-sizes", ",".join(str(len(ranks)) for ranks in program.groups.values())]
        if program.stop or program.ending(run):
            path.with_suffix(".json").write_text(json.dumps(events_of(program, run, self.tick * (kind == "ticks"))))
            words += ["--events", path.with_suffix(".json")]
        if kind == "ticks":
            call(self.writer, *words, "--tick-ns", int(self.tick))
        else:
            lengths = np.diff(np.rint(run.ends.max(1)), prepend=0).astype(int)
            call(self.writer, *words, "--wall-ns", ",".join(map(str, lengths)),
                 "--window-steps", self.window_steps if kind == "windows" else 1)


class Truth:
    def __init__(self, tracing: Tracing, run: Run, path: Path, kind: str = "") -> None:
        """`kind` is another way of tracing than the one that was drawn."""
        self.tracing, self.program, self.run, self.path = tracing, tracing.program, run, path
        self.kind = kind or tracing.kind
        self.values = tracing.trace(run, self.kind, path)
        self.by_ticks = self.kind == "ticks"
        self.ending, self.length = self.program.ending(run), self.program.length(run)
        # By rank and region: what follows the last step.
        self.tail = self.ending.tail if self.ending and not self.by_ticks else 0 * self.values[0]
        self.present = np.ones(self.values.shape[:2], bool)
        if self.ending:
            self.present = np.arange(len(self.values))[:, None] < rows_of(self.ending, tracing.tick * self.by_ticks)
            # The living are compared among themselves, as they are if the dead have their mean.
            means = self.values.sum(1, keepdims=True) / self.present.sum(1)[:, None, None]
            self.values = np.where(self.present[:, :, None], self.values, means)
        self.calm = calm(self.program, run, tracing.tick * self.by_ticks, len(self.values))
        self.saved = np.zeros(len(self.values), bool)
        self.widest = 1  # The most steps that are only known together.
        for window in self.ask("windows"):
            self.saved[window["first_step"]:][:window["steps"]] = window["state"] == "saved"
            self.widest = max(self.widest, window["steps"] * (window["state"] == "saved"))
        self.summed = self.widest > 1

    @cached_property
    def report(self) -> Record:
        return self.ask("report")[0]

    @cached_property
    def lingering(self) -> Array:
        return self.program.lingering()

    def text(self, command: str, *words: object) -> str:
        if command == "report" and self.tracing.search_steps:
            words = (*words, "--search-steps", self.tracing.search_steps)
        if command == "report" and self.tracing.read_steps:
            words = (*words, "--read-steps", self.tracing.read_steps)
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
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=600)
    if done.returncode != 0:
        raise RuntimeError(f"{words[:2]} failed: {done.stderr.strip()[-300:]}")
    return done.stdout


def numbers_in(text: str) -> list[int]:
    """Of a list such as "0-15,32"."""
    ends = [part.split("-") for part in text.split(",")]
    return [number for end in ends for number in range(int(end[0]), int(end[-1]) + 1)]
