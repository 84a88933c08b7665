"""Tests whether the findings name the causes that were planted, and whether a short budget makes them blame others."""

import numpy as np
from program import Array, Cause
from truth import FULL_DETAIL, Marks, Record, Truth, numbers_in

LEAST_COST = 0.04  # Of the run. A cause that costs less need not be named.
MOST = 0.75  # This much of what is named must be right, and this much of the cause must be named.
TOUCHED = 0.2  # A rank or step has the cause if it has this share of the most that any has.
FIELD_KINDS = ("front", "uneven_load", "grows_until_regrid")


class Planted:
    """Who has a cause, and when."""

    def __init__(self, truth: Truth, cause: Cause) -> None:
        self.truth, self.cause = truth, cause
        self.extra = cause.extra.sum(2)
        self.by_step = self.extra.max(1)
        touched = np.flatnonzero(self.by_step)
        self.span = range(touched[0], touched[-1] + 1)
        totals = self.extra.sum(0)
        self.weights = totals / totals.max()
        # It stays if one rank has about the most of it in every step.
        self.stays = totals.max() > MOST * self.by_step.sum()
        self.is_set = self.stays and not ((self.weights > 0) & (self.weights < 0.5)).any()

    def steps_of(self, finding: Record) -> Array:
        return np.arange(len(self.extra))[self.truth.program_steps(finding["first_step"], finding["steps"])]

    def has_region(self, finding: Record) -> bool:
        if finding["region"] is None:
            return len(self.cause.regions) > 1
        return self.truth.column(finding["region"]) in self.cause.regions

    def has_steps(self, finding: Record) -> bool:
        """A cause that comes seldom may be dated from the run's start to its end, and a window is not cut."""
        slack = self.truth.widest + 2 * np.diff(np.flatnonzero(self.by_step), prepend=self.span.start).max()
        steps = self.steps_of(finding)
        inside = (steps >= self.span.start - slack) & (steps < self.span.stop + slack)
        return bool(len(steps) and inside.mean() >= MOST)

    def has_ranks(self, finding: Record) -> bool:
        """A cause that does not stay has no one set of ranks. Its finding must then say how it moves, or that it
        strikes one rank or another."""
        if finding["ranks"] or finding["kind"] == "slowdown" and not self.cause.is_delay:
            ranks = finding["ranks"] or slice(None)  # A slowdown names all.
            return bool((self.weights[ranks] > (0 if self.cause.is_delay else TOUCHED)).mean() >= MOST)
        if self.cause.is_delay:
            return bool(finding["kind"] == "stalls" and not self.stays)
        if self.cause.kind == "sequence lengths":
            return finding["kind"] in FIELD_KINDS
        stops = [(self.extra[self.steps_of(stop)].sum(0), numbers_in(stop["ranks"])) for stop in finding["path"]]
        return bool(stops and np.mean([line[ranks].mean() > line.mean() for line, ranks in stops]) >= MOST)

    def is_covered_by(self, findings: list[Record]) -> bool:
        named = np.zeros(self.extra.shape, bool)
        for finding in findings:
            named[np.ix_(self.steps_of(finding), finding["ranks"] or np.arange(named.shape[1]))] = True
        if self.is_set:
            extra = self.extra if self.cause.source is None else self.extra * self.cause.source
            return bool(extra[named].sum() >= MOST * extra.sum())
        # Of ranks that differ by degrees, each step's heaviest are those that matter.
        return bool((self.extra * named).max(1).sum() >= MOST * self.by_step.sum())

    def what_is_missed(self, findings: list[Record]) -> str:
        """Empty if the findings name it."""
        for what, test in (("region", self.has_region), ("ranks", self.has_ranks), ("steps", self.has_steps)):
            findings = list(filter(test, findings))
            if not findings:
                return f"no finding has its {what}"
        return "" if self.is_covered_by(findings) else "only a part is named"


def check_causes(truth: Truth, marks: Marks) -> None:
    """A cause's cost is what the run gains when it is played without that cause alone."""
    for cause in truth.program.causes:
        cost = 1 - truth.program.run(truth.program.without(cause)).wall / truth.run.wall
        marks.notes.append(f"It costs {cost:.1%}: {cause.story}")
        if cost >= LEAST_COST:
            missed = Planted(truth, cause).what_is_missed(truth.report["findings"])
            if cause is truth.program.stop:  # Its own rule tests the ranks, the region and the time.
                missed = "" if any(of["kind"] == "stopped" for of in truth.report["findings"]) else "no stop is told"
            marks.aim(f"named: {cause.kind}", not missed, f"{missed} ({truth.kind}, {cost:.0%}): {cause.story}")
            if truth.kind in FULL_DETAIL.values():
                marks.aim("in single steps, named", not missed, cause.story)


def check_blame(short: Truth, full: Truth, marks: Marks) -> None:
    """The two are traces of one run, over budget and at full detail."""
    blamed, rightly = ({rank for finding in of.report["findings"] for rank in finding["ranks"]} for of in (short, full))
    others = sorted(blamed - rightly)
    sound = [rank for rank in others if not any(cause.extra[:, rank].any() for cause in short.program.causes)]
    marks.blamed_over_budget = len(others)
    marks.aim("nobody else blamed over budget", not others,
              f"{len(others)} ranks from {others[:1]}, of which {len(sound)} have no cause")
