"""Reads a report sentence by sentence, and hands each to the rules that test it. One that none reads is false.

A statement is a fact unless both its rule and its words call it an estimate. Either may be false, but a fact must not.
"""

from collections.abc import Callable
from functools import cached_property
from typing import Any

import numpy as np
from fixes import Fixes, Saving, generality
from program import Array
from truth import FULL_DETAIL, Marks, Record, Truth, numbers_in
from words import number, pattern, sentences

ROUNDING = 0.012  # Of a figure with three digits, and of a share in whole percents.
ESTIMATE = 0.2  # How far an estimate may be off.
ONE_FIGURE = 0.1  # A saving that is one figure counts as a range of this much either way.
NEGLIGIBLE = 0.005  # Of the run. A saving that is off by less is right.
HEDGE = pattern(r"(?:and )?\bprobably |\bProbably ")


class Reading:
    """What the rules know: the report, the finding that the sentence belongs to, and the truth."""

    def __init__(self, truth: Truth, marks: Marks) -> None:
        self.truth, self.marks, self.program = truth, marks, truth.program
        self.report = truth.report
        self.printed = truth.text("report", "--top", 10)
        self.page = " ".join(self.printed.split())
        self.values = truth.values * truth.saved[:, None, None]
        self.work = self.values[:, :, self.program.work].sum(2)
        self.has_tail = any(of["kind"] == "standstill" for of in self.report["findings"])
        # The mean rank's time in each region. What follows the last step counts if it is called a hang.
        self.spent = ((self.values * truth.present[:, :, None]).sum(0) + truth.tail * self.has_tail).mean(0)
        self.waited = float(self.spent[self.program.waits].sum())
        self.wall = self.report["wall_ns"]
        self.uneven = truth.run.wall - self.program.run(self.program.balanced(truth.run.given)).wall
        self.finding: Record = {}
        self.saving = Saving(0, 0)
        self.sentence = ""

    def check(self, kind: str, holds: Any, detail: str = "") -> None:
        self.marks.check(kind, holds, f"{detail} in: {self.sentence}")

    def guess(self, kind: str, holds: Any, detail: str = "") -> None:
        """Tests a saving or a diagnosis. That counts as a fact too, unless the sentence says that it is not sure."""
        self.marks.check(kind, holds, f"{detail} in: {self.sentence}", is_estimate=is_hedged(self.sentence))

    def near(self, kind: str, told: str | float, true: float, share: float = ROUNDING, slack: float = 0) -> None:
        if isinstance(told, str):
            slack += 0.0051 if told.endswith("%") else 0
            told = number(told)
        self.marks.near(kind, told, true, share, slack, f"in: {self.sentence}")

    def saves(self, kind: str, true: float, *told: str | None) -> None:
        """One figure, or the two ends of a range. Twice or half the truth is no estimate, but false."""
        ends = [number(end) if end else 0 for end in told]
        least, most = ends[0], ends[-1]
        close = least <= true <= most <= 2 * least or most <= 2 * least and any(
            abs(end - true) <= ESTIMATE * true for end in ([least] if least == most else [(least + most) / 2]))
        detail = f"{true / 1e9:.3g} s of {self.wall / 1e9:.3g} in: {self.finding.get('text', self.sentence)}"
        negligible = NEGLIGIBLE * self.wall
        self.marks.aim(f"saving: {kind}", close or max(abs(end - true) for end in ends) < negligible, detail)
        self.marks.notes.append(f"It saves {true / self.wall:.1%} ({kind}): {self.sentence}")
        if self.truth.kind in FULL_DETAIL.values():
            foot, top = (least, most) if len(ends) > 1 else ((1 - ONE_FIGURE) * least, (1 + ONE_FIGURE) * most)
            self.marks.widths.append(top / foot if foot else np.inf)
            self.marks.aim("range holds the truth", foot - negligible <= true <= top + negligible, detail)
        slack = 0.03 * self.wall
        likely = min(least / 2, least - slack) <= true <= max(2 * most, most + slack)
        self.marks.check(f"saving: {kind}", likely, detail, is_estimate=is_hedged(self.sentence))

    def line(self, region: str | None) -> Array:
        return np.asarray(self.values[:, :, self.truth.column(region)] if region else self.work)

    def steps(self) -> slice:
        return slice(self.finding["first_step"], self.finding["first_step"] + self.finding["steps"])

    def columns(self) -> list[int]:
        return [self.truth.column(self.finding["region"])] if self.finding["region"] else self.program.work

    def among(self) -> Array:
        """The ranks of the components that the finding is about."""
        about = np.array(self.finding["ranks"] or np.flatnonzero(self.program.shares[:, self.columns()].any(1)))
        return np.concatenate([ranks for ranks in self.program.groups.values()
                               if ((about >= ranks.start) & (about < ranks.stop)).any()])

    def span(self) -> Array:
        """The finding's region and steps, in the components that it is about."""
        return np.asarray(self.line(self.finding["region"])[self.steps()][:, self.among()])

    def rest(self) -> Array:
        """The program's load in the finding's steps, by step, rank and region, once the other findings are fixed."""
        fixes = Fixes(self.truth)
        for finding in sorted(self.report["findings"], key=generality):
            if finding is not self.finding:
                fixes.fix(finding)
        steps = self.truth.program_steps(self.finding["first_step"], self.finding["steps"])
        return np.asarray(fixes.load * fixes.noise)[steps]

    @cached_property
    def lasting(self) -> float:
        """What it would save, once the findings are fixed, to give all ranks the same total in each region."""
        fixes = Fixes(self.truth)
        for finding in sorted(self.report["findings"], key=generality):
            fixes.fix(finding)
        values = fixes.load * fixes.noise
        before = self.program.run(values).wall
        levels = values[:, :, self.program.work].mean(0) + 1
        values[:, :, self.program.work] *= levels.mean(0) * self.program.shares[:, self.program.work] / levels
        return before - self.program.run(values).wall

    def compared(self) -> tuple[Array, Array]:
        """The mean of the finding's ranks and of their peers, in each step of its claim. Ranks that have died count in
        neither."""
        claim = self.finding["claim"]
        line = self.line(claim["region"])[numbers_in(claim["steps"])]
        alive = self.truth.present[numbers_in(claim["steps"])]
        own, peers = (np.average(line[:, ranks], 1, alive[:, ranks] | ~alive[:, ranks].any(1, keepdims=True))
                      for ranks in (self.finding["ranks"], numbers_in(claim["peers"])))
        return own, peers

    def others(self) -> Array:
        """Those that the finding's ranks are compared with."""
        if "the others that are not slow" in self.finding["text"] or self.finding["kind"] == "slow_group":
            return np.array(numbers_in(self.finding["claim"]["peers"]))
        others = np.setdiff1d(self.among(), self.finding["ranks"])
        return others if len(others) else np.setdiff1d(np.arange(self.program.ranks), self.finding["ranks"])

    def excess(self) -> Array:
        """Of the finding's ranks over the others, in each step of the run."""
        # A slow group is compared in all its work. Its region is only where most of that lies.
        line = self.line(None if self.finding["kind"] == "slow_group" else self.finding["region"])
        excess: Array = line[:, self.finding["ranks"]].mean(1) - line[:, self.others()].mean(1)
        return excess

    def steps_in(self, length: str) -> float:
        return number(length) / (1 if "step" in length else self.truth.tracing.tick)


def is_hedged(sentence: str) -> bool:
    """A bound on a saving or a cost is a fact, whatever else the sentence says."""
    return bool(HEDGE.search(sentence) or " may " in sentence) and not pattern("(?:save|cost) at most").search(sentence)


FIGURE = pattern("{D}|{P}|{N} times")
Rule = Callable[..., None]
RULES: list[tuple[Any, Rule, bool]] = []


def says(text: str, clause: bool = False) -> Callable[[Rule], Rule]:
    """The rule is given the pattern's groups. A sentence needs a rule that is for more than a clause."""
    def add(rule: Rule) -> Rule:
        RULES.append((pattern(text), rule, clause))
        return rule
    return add


def read_aloud(read: Reading, text: str) -> None:
    """A time or a share that no rule reads is false too, so no figure can be added to a known sentence unseen."""
    for read.sentence in sentences(text):
        plain = HEDGE.sub("", read.sentence)
        plain = plain[0].upper() + plain[1:]
        understood, unread = False, plain
        for form, rule, clause in RULES:
            if found := form.search(plain):
                rule(read, *found.groups())
                understood |= not clause
                unread = unread[:found.start()] + " " * len(found[0]) + unread[found.end():]
        read.check("sentence without a rule", understood)
        if understood and (figure := FIGURE.search(unread)):
            read.check("figure without a rule", False, figure[0])
