"""Tests each sentence of `laggard report` against the exact values. One that no rule here reads counts as false."""

from collections.abc import Callable
from typing import Any

import numpy as np
from fixes import Fixes, Saving
from program import Array
from truth import Marks, Record, Truth, numbers_in
from words import number, pattern, sentences

ROUNDING = 0.012  # Of a figure with three digits, and of a share in whole percents.
ESTIMATE = 0.2  # How far an estimate may be off.


class Reading:
    """What the rules know: the report, the finding that the sentence belongs to, and the truth."""

    def __init__(self, truth: Truth, marks: Marks) -> None:
        self.truth, self.marks, self.program = truth, marks, truth.program
        self.report = truth.ask("report")[0]
        self.values = truth.values * truth.saved[:, None, None]
        self.work = self.values[:, :, self.program.work].sum(2)
        self.waited = float(self.values[:, :, self.program.waits].sum(2).mean(1).sum())
        self.wall = self.report["wall_ns"]
        even = self.program.load * self.program.noise
        even[:, :, self.program.work] = even[:, :, self.program.work].mean(1, keepdims=True)
        self.uneven = truth.run.wall - self.program.run(even).wall
        self.finding: Record = {}
        self.saving = Saving(0, 0)
        self.sentence = ""

    def check(self, kind: str, holds: Any, detail: str = "") -> None:
        self.marks.check(kind, holds, f"{detail} in: {self.sentence}")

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
        self.marks.aim(f"saving: {kind}", close or max(abs(end - true) for end in ends) < 0.005 * self.wall, detail)
        slack = 0.03 * self.wall
        likely = min(least / 2, least - slack) <= true <= max(2 * most, most + slack)
        self.marks.check(f"saving: {kind}", likely, detail)

    def line(self, region: str | None) -> Array:
        return np.asarray(self.values[:, :, self.truth.column(region)] if region else self.work)

    def steps(self) -> slice:
        return slice(self.finding["first_step"], self.finding["first_step"] + self.finding["steps"])

    def columns(self) -> list[int]:
        return [self.truth.column(self.finding["region"])] if self.finding["region"] else self.program.work

    def span(self) -> Array:
        """The finding's region and steps."""
        return np.asarray(self.line(self.finding["region"])[self.steps()])

    def compared(self) -> tuple[Array, Array]:
        """The mean of the finding's ranks and of their peers, in each step of its claim."""
        claim = self.finding["claim"]
        line = self.line(claim["region"])[numbers_in(claim["steps"])]
        return line[:, self.finding["ranks"]].mean(1), line[:, numbers_in(claim["peers"])].mean(1)

    def excess(self) -> Array:
        """Of the finding's ranks over the others, in each step of the run."""
        line, ranks = self.line(self.finding["region"]), self.finding["ranks"]
        excess: Array = line[:, ranks].mean(1) - np.delete(line, ranks, 1).mean(1)
        return excess

    def steps_in(self, length: str) -> float:
        return number(length) / (1 if "step" in length else self.truth.tracing.tick)

    def step_at(self, place: str) -> int:
        if place.startswith("step"):
            return int(place.split()[1].split("-")[0])
        minutes, seconds = place.split()[0].split(":")[-2:]
        return round((60 * int(minutes) + float(seconds)) * 1e9 / self.truth.tracing.tick)


Rule = Callable[..., None]
RULES: list[tuple[Any, Rule, bool]] = []


def says(text: str, clause: bool = False) -> Callable[[Rule], Rule]:
    """The rule is given the pattern's groups. A sentence needs a rule that is for more than a clause."""
    def add(rule: Rule) -> Rule:
        RULES.append((pattern(text), rule, clause))
        return rule
    return add


# The run as a whole.

@says(r"^(?:The run|These steps) took {D}")
def wall_time(read: Reading, told: str) -> None:
    if read.truth.saved.all():
        read.near("wall time", told, read.truth.run.wall, 0.02, read.truth.tracing.tick * read.truth.by_ticks)
    read.near("account's sum", sum(part["ns"] for part in read.report["account"]), read.wall)


@says(r"{P} work[,.]", clause=True)
def share_of_work(read: Reading, told: str) -> None:
    read.near("share of work", told, read.work.mean(1).sum() / read.wall)


@says(r"{P} communication[,.]", clause=True)
def share_of_communication(read: Reading, told: str) -> None:
    left = (read.truth.run.wall - read.uneven - read.truth.values[:, :, read.program.work].sum(2).mean(1).sum())
    read.check("imbalance called communication", number(told) < 1.5 * left / read.truth.run.wall + 0.05,
               f"{left / read.truth.run.wall:.0%} would be left with even work")


@says(r"^Load balance is (at most )?{N}(, which is \w+)?, and imbalance cost {D}(?: to {D})?")
def balance(read: Reading, at_most: str, told: str, verdict: str, least: str, most: str) -> None:
    true = read.work.mean(1).sum() / read.work.max(1).sum()
    read.check("load balance", number(told) >= true - 0.0051 if at_most else abs(number(told) - true) <= 0.0051,
               f"{true:.3f}")
    read.check("balance called good", "good" not in (verdict or "") or read.uneven < 0.1 * read.wall)
    read.check("cost of imbalance", number(least) < 1.5 * read.uneven + 0.03 * read.wall,
               f"even work saves {read.uneven / 1e9:.3g} s")
    if most:
        summed = (read.work.max(1) - read.work.mean(1)).sum()
        read.check("range of imbalance", number(most) > (1 - ROUNDING) * min(summed, read.uneven, read.waited))


@says(r"^Processes waited for {P} of the run: (.*)")
def waiting(read: Reading, told: str, places: str) -> None:
    read.near("share of waiting", told, read.waited / read.wall)
    for share, region in pattern("{P} in {R}").findall(places):
        read.near("share of a wait", share, read.line(region).mean(1).sum() / read.wall)


@says(r"^Communication itself took {P} to {P}")
def communication(read: Reading, least: str, most: str) -> None:
    share_of_communication(read, least)
    transfers = (read.program.load * read.program.noise)[:, :, read.program.waits].sum(2).mean(1).sum()
    read.check("range of communication", number(most) > 0.8 * transfers / read.truth.run.wall - 0.01)


@says(r"^Processes do not all wait for each other")
def loosely_coupled(read: Reading) -> None:
    ready = np.arange(read.program.ranks, dtype=float)
    meets = [all(not phase.runs[step] or np.ptp(phase.coupling(ready, step)) == 0 for phase in read.program.phases)
             for step in range(read.program.steps)]
    read.check("barriers denied", not all(meets))


@says(r"^No process or host stands out")
def nobody(read: Reading) -> None:
    sums = read.work.sum(0)
    read.check("nobody stands out", sums.max() < 1.25 * np.quantile(sums, 0.75) or read.uneven < 0.05 * read.wall)


@says(r"^(?:The|A further) {D} \({P}\) of waiting for slower processes has no pattern")
def unexplained(read: Reading, told: str, share: str) -> None:
    read.check("unexplained waiting", number(told) <= (1 + ROUNDING) * read.waited, f"{read.waited:.3g}")


@says(r"^No lasting change: {P} on average")
def no_change(read: Reading, told: str) -> None:
    read.near("timeline", told, read.work.max(1).sum() / read.work.mean(1).sum() - 1)


@says(r"^It (?:got \w+ around|was worse in) ")
def change(read: Reading) -> None:
    told, inside = read.report["change"], np.zeros(len(read.work), bool)
    inside[told["step"]:told["until_step"]] = True
    for key, work in (("after", read.work[inside]), ("before", read.work[~inside])):
        read.near("timeline", told[f"percent_imbalance_{key}"] / 100, work.max(1).sum() / work.mean(1).sum() - 1)


# Findings.

@says(r"would save (up to )?{D} \({P}\)(?: to {D} \({P}\))?(?:, or {D} if that work must be dealt out)?"
      r"(?:, and clears the way for what follows)?\.$")
def saving(read: Reading, up_to: str, told: str, share: str, most: str, _: str, dealt: str) -> None:
    if not read.finding:
        return
    true = read.saving.dealt_out if read.sentence.startswith("Dealing") else read.saving.removed
    read.saves(read.finding["title"], true, *([None, told] if up_to else [told, most] if most else [told]))
    read.near("share of a saving", share, number(told) / read.wall)
    if dealt:
        read.saves("dealt out", read.saving.dealt_out, dealt)


@says(r"took {P} longer than the (?:others|mean of)")
def longer(read: Reading, told: str) -> None:
    own, peers = read.compared()
    read.near("longer than the others", told, own.mean() / peers.mean() - 1, ESTIMATE, 0.01)


@says(r"took {D}(?: a step)? against (?:{D}|(?:next to )?none) for the (?:others|mean of)")
def against(read: Reading, told: str, others: str) -> None:
    own, peers = read.compared()
    read.near("their time", told, own.mean(), ESTIMATE)
    read.near("the others' time", others or 0.0, peers.mean(), ESTIMATE, 0.025 * own.mean())


@says(r"spent {P} of the time, against (?:{P}|(?:next to )?none) for the (?:others|mean of)")
def share_against(read: Reading, told: str, others: str) -> None:
    own, peers = read.compared()
    read.near("their time", told, own.mean() / read.truth.tracing.tick, ESTIMATE)
    read.near("the others' time", others or 0.0, peers.mean() / read.truth.tracing.tick, ESTIMATE, 0.02)


@says(r"held the others up")
def held_up(read: Reading) -> None:
    read.check("held the others up", read.saving.removed > 0)


@says(r"(?<!not at all times) throughout", clause=True)
def throughout(read: Reading) -> None:
    if read.finding["ranks"] and read.finding["kind"] != "drift":
        excess = read.excess()[read.truth.saved]
        read.check("throughout", all(part.mean() > 0.2 * excess.mean() for part in np.array_split(excess, 4)))


@says(r" (?:from {S} on|in {S}|at {S})(?:[,.]|$)", clause=True)
def only_then(read: Reading, *_: str) -> None:
    finding = read.finding
    if finding.get("ranks") and finding["kind"] != "drift" and not read.truth.by_ticks:
        inside = read.excess()[read.steps()]
        read.check("when", inside.mean() > 0)


@says(r"every {L} from {S}", clause=True)
def periodic(read: Reading, period: str, first: str) -> None:
    if read.truth.by_ticks:
        return
    finding = read.finding
    excess = read.excess() if finding["ranks"] else read.line(finding["region"]).mean(1)
    excess = excess[read.steps()]
    hit = np.arange(len(excess)) % round(read.steps_in(period)) == 0
    rise = excess[hit] - (np.median(excess[~hit]) if (~hit).any() else 0)
    read.check("period", (rise > 0.2 * rise.mean()).mean() > 0.7 and rise.mean() > 0)


@says(r"got steadily slower", clause=True)
def steadily(read: Reading) -> None:
    finding = read.finding
    series = read.excess() if finding["ranks"] else read.line(finding["region"]).mean(1)
    parts = np.array([part.mean() for part in np.array_split(series[read.steps()], 4)])
    rises = np.diff(parts)
    read.check("steadily slower", rises.sum() > 0 and rises.min() > -0.1 * rises.sum()
               and rises.max() < 0.85 * rises.sum(), f"quarters {parts / 1e6}")


@says(r"^Slow host", clause=True)
def slow_host(read: Reading) -> None:
    ranks, size = read.finding["ranks"], read.program.host_ranks
    hosts = np.arange(read.program.ranks) // max(size, 1)
    read.check("whole hosts", size and ranks == np.flatnonzero(np.isin(hosts, hosts[ranks])).tolist())
    values = read.values[read.steps(), :, read.program.work].sum(0)
    large = values.mean(0) >= 0.15 * values.mean(0).sum()
    read.check("slow in all regions", (values[ranks].mean(0) > 1.01 * np.median(values, 0))[large].all())


@says(r"though no slower rank kept them", clause=True)
def slow_transfer(read: Reading) -> None:
    finding, program = read.finding, read.program
    transfers = (program.load * program.noise)[read.truth.program_steps(finding["first_step"], finding["steps"])]
    transfers = transfers[:, :, read.columns() if finding["region"] else program.waits].sum((0, 2))
    read.check("slow communication", transfers[finding["ranks"]].mean() > 1.2 * np.median(transfers))


@says(r"most of all in {R}", clause=True)
def most_of_all(read: Reading, region: str) -> None:
    finding, column = read.finding, read.truth.column(region)
    values = read.values[read.steps()]
    excess = (values[:, finding["ranks"]].mean(1) if finding["ranks"] else values.max(1)) - values.mean(1)
    if column in read.program.work and finding["kind"] != "slowdown":
        read.check("most of all", excess[:, column].sum() > 0.5 * excess[:, read.program.work].sum(0).max())


@says(r"all processes took longer(?: in {R})? .*, by at least (?:{P} of the time|{D}(?: a step)? beside the usual {D})")
def slowdown(read: Reading, region: str, share: str, extra: str, usual: str) -> None:
    finding, line = read.finding, read.line(region)
    usual_line = np.median(line, 0)
    touched = np.sort(read.span().mean(1))[-finding["touched_steps"]:]
    steps = finding["first_step"] + np.argsort(read.span().mean(1))[-finding["touched_steps"]:]
    others = np.delete(line, steps, 0)
    usual_line = np.median(others, 0) if len(others) else usual_line
    read.check("all processes", (line[steps].mean(0) > usual_line).mean() > 0.75)
    if extra:
        read.near("slowdown", extra, touched.mean() - usual_line.mean(), 0.35)


@says(r"all processes got steadily slower.*at last by")
def steady_slowdown(read: Reading) -> None:
    early, *_, late = np.array_split(read.span(), 8)
    read.check("all processes", (late.mean(0) > early.mean(0)).mean() > 0.75)


@says(r"no process worked")
def standstill(read: Reading) -> None:
    read.check("standstill", read.work[read.finding["first_step"]:].sum(1).mean() < 0.05 * read.work.sum(1).mean())


@says(r"(?:run {R} one after another|^They run it one after another(, or it makes them communicate)?)")
def in_turn(read: Reading, region: str, doubt: str) -> None:
    read.check("in turn", doubt or any(phase.in_turn and read.truth.column(read.finding["region"]) in phase.work
                                       for phase in read.program.phases))


@says(r"{R} takes each process {D} .*but they then wait {D} more than usual")
def waits_after(read: Reading, region: str, work: str, wait: str) -> None:
    span = read.span()
    ran = span.max(1) > 0
    read.check("turns", any(abs(number(work) / ns - 1) < 0.35 for ns in (span[ran].mean(), span.mean(1).sum())))


@says(r"imbalance(?: in {R})? climbs for about {L}, then falls")
def sawtooth(read: Reading, region: str, period: str) -> None:
    over = read.span().max(1) - read.span().mean(1)
    steps = read.steps_in(period)
    if read.truth.by_ticks:
        return
    teeth = over[:int(len(over) // steps * steps)].reshape(-1, round(steps)).mean(0)
    climbs = np.diff(np.roll(teeth, -teeth.argmin()))
    read.check("sawtooth", np.ptp(teeth) > 0.1 * teeth.max() and (climbs > -0.15 * np.ptp(teeth)).mean() > 0.8)


@says(r"extra work.* (?:travels through the ranks|moves from rank to rank)|which one it is changes gradually")
def moves(read: Reading) -> None:
    span = read.span()[read.span().max(1) > 0]
    over = (span.max(1) - span.mean(1)).mean()
    read.check("load moves", span.mean(0).max() - span.mean() < 0.9 * over)


@says(r"^The heavy ranks are ")
def path(read: Reading) -> None:
    for stop in read.finding["path"]:
        line = read.line(read.finding["region"])[stop["first_step"]:][:stop["steps"]].mean(0)
        ranks = numbers_in(stop["ranks"])
        heaviest = np.sort(line)[-len(ranks):]
        read.check("heavy ranks", line[ranks].mean() - line.mean() > 0.5 * (heaviest.mean() - line.mean()),
                   f"at {stop['first_step']}")


@says(r"^At {S} they have {N} times the mean")
def times_the_mean(read: Reading, place: str, told: str) -> None:
    stop = min(read.finding["path"], key=lambda stop: abs(int(stop["first_step"]) - read.step_at(place)))
    line = read.line(read.finding["region"])[stop["first_step"]:][:stop["steps"]].mean(0)
    read.near("times the mean", told, line[numbers_in(stop["ranks"])].mean() / line.mean(), ESTIMATE)


@says(r"^A rank stays heavy for about {L}")
def stay(read: Reading, told: str) -> None:
    """A rank is heavy while it is nearer the top than the mean. A stay counts once, or by its length."""
    steps = read.truth.program_steps(read.finding["first_step"], read.finding["steps"])
    load = ((read.program.load - read.program.delays) * read.truth.lingering)[steps][:, :, read.columns()].sum(2)
    uneven = np.ptp(load, axis=1) > 0.1 * np.ptp(load, axis=1).max()
    heavy = (2 * load > (load.max(1) + load.mean(1))[:, None])[uneven]
    edges = np.diff(np.pad(heavy.T, ((0, 0), (1, 1))).astype(int)).ravel()
    stays = (np.flatnonzero(edges < 0) - np.flatnonzero(edges > 0)) * len(load) / len(heavy)
    steps_told = number(told) / (1 if "step" in told else read.truth.run.wall / read.program.steps)
    typical = [stays.mean(), (stays ** 2).sum() / stays.sum()]
    read.check("stay", min(typical) / 2.5 < steps_told < 2.5 * max(typical), f"{typical} steps")


@says(r"some process is always behind.* another from one \w+ to the next")
def changes_each_step(read: Reading) -> None:
    if not read.sentence.count("apart from the above"):
        slowest = read.work.argmax(1)
        read.check("another in each step", (slowest[1:] == slowest[:-1]).mean() < 0.5)


@says(r"ranks differ by degrees")
def by_degrees(read: Reading) -> None:
    if read.finding["steps"] < 2:
        return read.check("lasting differences", False)
    halves = [half.mean(0) for half in np.array_split(read.span(), 2)]
    read.check("lasting differences", np.corrcoef(halves)[0, 1] > 0.3)


@says(r"lost about {D} at a time")
def spikes(read: Reading, told: str) -> None:
    values = (read.program.load * read.program.noise)[:, :, read.columns()].sum(2)
    over = values - np.median(values, 1, keepdims=True)
    over = (over - np.median(over, 0))[:, read.finding["ranks"] or slice(None)]
    read.check("size of stalls", ((over > number(told) / 2.5) & (over < 2.5 * number(told))).any(), f"{over.max():.3g}")


@says(r"^Most of those times, one was on host(\d+)")
def stalls_on_host(read: Reading, host: str) -> None:
    line = read.span()
    over = line - np.median(line, 1, keepdims=True) - np.median(line - np.median(line, 1, keepdims=True), 0)
    hit = over > 0.3 * np.quantile(over.max(1), 0.99)
    own = hit[:, np.arange(read.program.ranks) // read.program.host_ranks == int(host)]
    read.check("host of stalls", own.any(1).sum() > 0.4 * hit.any(1).sum())


@says(r"^Each does so about every {L}")
def stalls_recur(read: Reading, told: str) -> None:
    line = read.span() - np.median(read.span(), 1, keepdims=True)
    hit = line - np.median(line, 0) > 0.3 * np.quantile(line.max(1), 0.99)
    gaps = np.concatenate([np.diff(np.flatnonzero(np.diff(own.astype(int)) > 0)) for own in hit.T])
    read.check("period of stalls", len(gaps) and (np.abs(gaps / read.steps_in(told) - 1) < 0.3).mean() > 0.5)


# Remedies.

def rebalanced(read: Reading, steps: float) -> tuple[Array, Any]:
    """A program that already rebalances goes on counting cells. Any other uses the times that it measures."""
    return read.program.rebalanced(max(round(steps), 1), 1 if read.program.interval else read.truth.lingering)


def saved_by(read: Reading, load: Array, phases: Any = ()) -> float:
    return read.truth.run.wall - read.program.run((load + read.program.delays) * read.program.noise, phases).wall


@says(r"^Fixed weights in the partitioner would save (?:next to nothing|(at most )?{D})")
def weights(read: Reading, at_most: str, told: str) -> None:
    program = read.program
    load = (program.load - program.delays) * read.truth.lingering
    sums = (program.load * program.noise)[program.solving][:, :, program.mesh].sum((0, 2))
    true = max(saved_by(read, program.dealt(load, sums) / read.truth.lingering), 0)
    if at_most:
        read.marks.aim("saving: fixed weights, at most", abs(number(told) - true) <= ESTIMATE * true, read.sentence)
        read.check("most that weights save", true < (1 + ESTIMATE) * number(told) + 0.03 * read.wall)
    elif told:
        read.saves("fixed weights", true, told)
    else:
        read.check("weights save nothing", true < 0.05 * read.wall, f"{true / read.wall:.0%}")


@says(r"^The load is rebalanced every {L}(?:, at {D} a time)?")
def own_rebalancing(read: Reading, period: str, cost: str) -> None:
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / read.program.steps)
    read.check("is rebalanced", read.program.interval and abs(steps / read.program.interval - 1) < 0.3)
    if cost and read.program.interval:
        read.near("cost of a rebalance", cost, read.program.even[:, 0, :2].sum(1).max(), 0.3)


@says(r"^No other interval would save much")
def no_other_interval(read: Reading) -> None:
    now = read.program.interval
    best = max([saved_by(read, *rebalanced(read, now * by)) for by in (0.25, 0.5, 2, 4)])
    read.check("no other interval", not now or best < 0.05 * read.wall, f"{best / read.wall:.0%}")


@says(r"^Rebalancing every {L} would save {D}")
def interval(read: Reading, period: str, told: str) -> None:
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / read.program.steps)
    read.saves("rebalancing", saved_by(read, *rebalanced(read, steps)), told)


@says(r"^No rebalancing can save the {D}")
def unsavable(read: Reading, told: str, *_: str) -> None:
    program = read.program
    load = rebalanced(read, 2)[0]
    load[:, :, :2 * bool(program.interval)] = program.load[:, :, :2 * bool(program.interval)]
    left = read.uneven - max(saved_by(read, load), 0)
    read.check("unsavable", number(told) < 2 * left + 0.05 * read.wall, f"{left / 1e9:.3g} s")


@says(r"^(?:That is noise, or work that varies at random|Savings suppose that they meet about every|They waited"
      r"|That is load that moves, or noise that lingers|Some of the loss is in|It sets the pace once)")
def supposition(read: Reading) -> None:
    """These claim nothing that the sentence before them did not."""


def read_aloud(read: Reading, text: str) -> None:
    for read.sentence in sentences(text):
        understood = False
        for form, rule, clause in RULES:
            if found := form.search(read.sentence):
                rule(read, *found.groups())
                understood |= not clause
        read.check("sentence without a rule", understood)


def check_tables(read: Reading) -> None:
    """The figures that are called exact. Where steps lost their lists, they are only bounds."""
    if read.report["budget"]["unlisted_steps"]:
        return
    read.sentence = "the tables"
    for told in [read.report, *read.report["regions"]]:
        line = read.line(told.get("name"))
        read.near("exact sum", told["max_ns"], line.max(1).sum(), 1e-9, 1)
        read.near("exact sum", told["mean_ns"], line.mean(1).sum(), 1e-9, 1)
    for told in read.report["processes"]:
        read.check("slowest steps", told["slowest_steps"] <= (read.work[:, told["rank"]] == read.work.max(1)).sum())
    text = " ".join(read.truth.text("report").split())
    for found in pattern(r"(?:No lasting change|It got \w+ around|It was worse in).*?[a-z]\.").findall(text):
        read_aloud(read, found)


def check_report(truth: Truth, marks: Marks) -> None:
    read = Reading(truth, marks)
    report = read.report
    check_tables(read)
    read_aloud(read, " ".join([report["headline"], *report["notes"]]))
    text = " ".join(truth.text("report").split())
    for found in pattern(r"No process or host stands out\.|(?:The|A further) [^%]*%\) of waiting.*?\.").findall(text):
        read_aloud(read, found)
    if not truth.saved.all():
        return  # What a fix saves in a gap is anybody's guess.
    read_aloud(read, (report["remedies"] or {}).get("text", ""))
    fixes = Fixes(truth)
    for read.finding, read.saving in zip(report["findings"], fixes.savings(report["findings"])):
        read_aloud(read, read.finding["text"])
    possible = truth.run.wall - truth.program.run(truth.program.even * truth.program.noise).wall
    if possible > 0.1 * truth.run.wall:
        saved = truth.run.wall - fixes.final_wall
        marks.aim("half of a large loss explained", saved > 0.5 * possible,
                  f"{saved / truth.run.wall:.0%} of {possible / truth.run.wall:.0%}")
