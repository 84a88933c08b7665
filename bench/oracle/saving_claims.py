"""Tests what the report says of where the time went, and of what fixes and remedies would save."""

from typing import Any

import numpy as np
from events import stop_span
from program import Array
from reading import ROUNDING, Reading, says
from wide import Particles
from words import number, pattern

BALANCE = r"^Load balance is (at most )?{N}(?: among those still running)?(, which is \w+)?"


# The run as a whole.

@says(r"^(?:The run|These steps) took (?:at least {D}(?:, {D})?|{D})")
def wall_time(read: Reading, least: str, likely: str, told: str) -> None:
    if read.truth.saved.all():
        true = read.truth.length if read.sentence.startswith("The run") or read.truth.by_ticks else read.truth.run.wall
        slack = read.truth.tracing.tick * read.truth.by_ticks
        if told:
            read.near("wall time", told, true, 0.02, slack)
        else:
            read.check("wall time", number(least) <= (1 + ROUNDING / 2) * true, f"{true:.4g}")
            # A bound alone must be near the truth too, since the shares are of that.
            read.marks.check("wall time", abs(number(likely or least) - true) <= 0.02 * true + slack,
                             f"{true:.4g} in: {read.sentence}", is_estimate=True)
    read.near("account's sum", sum(part["ns"] for part in read.report["account"]), read.wall)


@says(r"{P} work[,.]", clause=True)
def share_of_work(read: Reading, told: str) -> None:
    """The time for which ranks were stopped in a work region is no work, if a finding tells of that stop."""
    in_regions, stopped = read.spent[read.program.work].sum(), 0.0
    if any(of["kind"] == "stopped" for of in read.report["findings"]) and (stop := read.program.stop):
        stopped = stop_span(read.program, read.truth.run)[1] * stop.at_fault().mean()
    read.near("share of work", told, (in_regions - stopped) / read.wall, slack=0.1 * stopped / read.wall)


@says(r"{P} communication[,.]", clause=True)
def share_of_communication(read: Reading, told: str) -> None:
    left = read.truth.run.wall - read.uneven - read.truth.run.given[:, :, read.program.work].sum(2).mean(1).sum()
    read.guess("imbalance called communication", number(told) < 1.5 * left / read.truth.length + 0.05,
               f"{left / read.truth.run.wall:.0%} would be left with even work")
    if bubble := read.program.bubble():
        read.guess("bubble called communication", number(told) < 1.5 * (left - bubble) / read.truth.run.wall + 0.05,
                   f"the pipeline's bubble is {bubble / read.truth.run.wall:.0%}")


@says(r"{P} communication or ", clause=True)
def share_of_other_waiting(read: Reading, told: str) -> None:
    read.check("share of other waiting", number(told) < read.waited / read.wall + ROUNDING)


@says(r"{P} waiting for heavier processes(?:, {P} waiting as they take turns)?", clause=True)
@says(r"{P} waiting as they take turns", clause=True)
def share_of_waiting_for_others(read: Reading, *told: str) -> None:
    waited_for_others(read, sum(map(number, filter(None, told))) * read.wall)


@says(r"{P} waiting for pipelines to fill and drain", clause=True)
def share_of_bubble(read: Reading, told: str) -> None:
    """A pipeline whose stages are slower takes longer to fill, so the truth lies between two shares."""
    program, wall = read.program, read.truth.run.wall
    least, most = program.bubble() / wall, program.bubble() / program.run(program.even).wall
    read.guess("share of the bubble", most > 0 and least / 1.5 - 0.03 < number(told) < 1.5 * most + 0.03,
               f"{least:.0%} to {most:.0%}")


@says(r"^The processes form pipelines of {N} stages, which are idle while they fill and drain")
def pipelines(read: Reading, told: str) -> None:
    read.guess("pipelines", 1 < read.program.stages == number(told), f"{read.program.stages} stages")


@says(r", or {D} with (?:the turns|the filling and draining|the time after processes had finished)", clause=True)
def cost_with_turns(read: Reading, told: str) -> None:
    waited_for_others(read, number(told))


def waited_for_others(read: Reading, ns: float) -> None:
    """Whatever is neither work nor a rank's own transfer is spent on other ranks."""
    true = read.truth.run.wall - read.truth.run.given.sum((0, 2)).mean()
    read.guess("waiting for others", ns < 1.5 * true + 0.03 * read.wall, f"{true / read.truth.run.wall:.0%}")


@says(r"{P} outside any region", clause=True)
@says(r"{P} idle after finishing", clause=True)
def share_outside(read: Reading, told: str) -> None:
    """These programs time all that they do, so a rank is in no region only once it has ended."""
    true = 1 - read.truth.run.ends[-1].mean() / read.truth.run.wall
    is_hedged = "idle after finishing" in read.sentence.rpartition(": ")[2].partition("probably")[2]
    (read.guess if is_hedged else read.check)("time in no region", number(told) < 1.5 * true + 0.03, f"{true:.1%}")


@says(BALANCE + r", and imbalance cost {D}(?: to {D})?")
def balance(read: Reading, at_most: str, told: str, verdict: str, least: str, most: str) -> None:
    true = read.work.mean(1).sum() / read.work.max(1).sum()
    read.check("load balance", number(told) >= true - 0.0051 if at_most else abs(number(told) - true) <= 0.0051,
               f"{true:.3f}")
    if "still running" in read.sentence:
        read.check("still running", not read.truth.present.all())
    read.check("balance called good", "good" not in (verdict or "") or read.uneven < 0.1 * read.wall)
    read.guess("cost of imbalance", number(least) < 1.5 * read.uneven + 0.03 * read.wall,
               f"even work saves {read.uneven / 1e9:.3g} s")
    if most:
        summed = (read.work.max(1) - read.work.mean(1)).sum()
        uneven = read.uneven
        if stop := read.program.stop:  # What it cost need not be called imbalance.
            values = read.program.without(stop)
            uneven = read.program.run(values).wall - read.program.run(read.program.balanced(values)).wall
        read.guess("range of imbalance", number(most) > (1 - ROUNDING) * min(summed, uneven, read.waited))


@says(BALANCE + r", and imbalance cost (?:at most|up to) {D}")
def balance_without_a_least_cost(read: Reading, at_most: str, told: str, verdict: str, most: str) -> None:
    balance(read, at_most, told, verdict, "0 ns", most)


@says(r"^The trace has ticks of the clock and not|^To narrow the savings, mark the steps")
def ticks_hide_steps(read: Reading) -> None:
    read.check("ticks", read.truth.by_ticks)


@says(r"^Processes waited for {P} of the run: (.*)")
def waiting(read: Reading, told: str, places: str) -> None:
    read.near("share of waiting", told, read.waited / read.wall)
    for share, region in pattern("{P} in {R}").findall(places):
        read.near("share of a wait", share, read.spent[read.truth.column(region)] / read.wall)


@says(r"^Communication itself took {P} to {P}")
def communication(read: Reading, least: str, most: str) -> None:
    share_of_communication(read, least)
    transfers = (read.program.load * read.program.noise)[:, :, read.program.waits].sum(2).mean(1).sum()
    read.guess("range of communication", number(most) > 0.8 * transfers / read.truth.length - 0.01)


@says(r"^Processes do not all wait for each other")
def loosely_coupled(read: Reading) -> None:
    ready = np.arange(read.program.ranks, dtype=float)
    meets = [all(not phase.runs[step] or np.ptp(phase.coupling(ready, step)) == 0 for phase in read.program.phases)
             for step in range(read.program.steps)]
    read.guess("barriers denied", not all(meets))


@says(r"^(?:The|A further) {D} \({P}\) of waiting for slower processes (has no pattern|is in no finding)")
def unexplained(read: Reading, told: str, share: str, verdict: str) -> None:
    read.guess("unexplained waiting", number(told) <= (1 + ROUNDING) * read.waited, f"{read.waited:.3g}")
    if "pattern" in verdict and read.truth.saved.all() and not read.truth.by_ticks:
        lasting = read.lasting
        read.guess("no pattern", lasting < max(number(told) / 2, 0.03 * read.wall), f"{lasting / 1e9:.3g} s lasts")


# Findings.

AFTER_OTHERS = pattern("once the (?:findings above are|above is) fixed")
SAVING = r"(at most |up to )?{D} \({P}\)(?: to {D} \({P}\))?"


def saves(read: Reading, kind: str, true: float, *words: str) -> None:
    at_most, told, share, most, _ = words
    read.saves(kind, true, *([None, told] if at_most else [told, most] if most else [told]))
    read.near("share of a saving", share, number(told) / read.wall)


@says(f"(?:it|evenly|out|once) would save {SAVING}(?:, or (?:less|{SAVING}) if that work must be dealt out)?"
      r"(?:, and clears the way for what follows)?\.$")
def saving(read: Reading, *words: str) -> None:
    dealt = read.sentence.startswith("Dealing")
    saves(read, read.finding["title"], read.saving.dealt_out if dealt else read.saving.removed, *words[:5])
    if read.finding is not read.report["findings"][0] and not AFTER_OTHERS.search(read.finding["text"]):
        least, alone = 0 if words[0] else number(words[1]), read.saving.alone()
        read.guess("saving that needs another fix", alone >= min(least / 2, least - 0.03 * read.wall),
                   f"{alone / 1e9:.3g} s by itself")
    if words[6]:
        saves(read, "dealt out", read.saving.dealt_out, *words[5:])


@says(r"^Dealing that work out among the others would save next to nothing")
def dealt_out_saves_nothing(read: Reading) -> None:
    read.guess("saving: dealt out", read.saving.dealt_out < 0.03 * read.wall, f"{read.saving.dealt_out / 1e9:.3g} s")


@says(r"^That is once the findings above are fixed")
def after_others(read: Reading) -> None:
    """The saving before it is tested in just that way."""
    read.check("findings above", read.finding is not read.report["findings"][0])


@says(r"^Removing work can save more than the imbalance cost")
def removes_work(read: Reading) -> None:
    read.check("removes work", read.finding["dealt_out_ns"] != read.finding["lost_ns"])


# Remedies.

def rebalanced(read: Reading, steps: float) -> tuple[Array, Any]:
    """A program that already rebalances goes on counting cells. Any other uses the times that it measures."""
    return read.program.rebalanced(max(round(steps), 1), 1 if read.program.interval else read.truth.lingering)


def saved_by(read: Reading, load: Array, phases: Any = ()) -> float:
    return read.truth.run.wall - read.program.run((load + read.program.delays) * read.program.noise, phases).wall


@says(f"^Fixed weights in the partitioner would save (?:next to nothing|{SAVING})"
      f"(, or (?:next to nothing|{SAVING}) if the load is too concentrated to split)?")
def weights(read: Reading, *words: str) -> None:
    program, lingering = read.program, read.truth.lingering
    load = (program.load - program.delays) * lingering
    sums = (program.load * program.noise)[program.solving][:, :, program.mesh].sum((0, 2))
    # A spot stays whole on one rank, so only the load that each has at rest is dealt out.
    spot = np.maximum(load - np.quantile(load[program.solving], 0.2, 0), 0)
    figures = [("fixed weights", 0 * spot, words[:5]), ("weights on a spot", spot, words[6:])]
    for kind, whole, told in figures[:1 + bool(words[5])]:
        true = max(saved_by(read, (program.dealt(load - whole, sums) + whole) / lingering), 0)
        if told[1]:
            saves(read, kind, true, *told)
        else:
            read.guess("weights save nothing", true < 0.05 * read.wall, f"{true / read.wall:.0%}")


@says(r"^The load is rebalanced every {L}(?:, at {D} a time)?")
def own_rebalancing(read: Reading, period: str, cost: str) -> None:
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / read.program.steps)
    read.guess("is rebalanced", read.program.interval and abs(steps / read.program.interval - 1) < 0.3)
    if cost and read.program.interval:
        true = read.program.even[:, 0, :2].sum(1).max()
        read.guess("cost of a rebalance", abs(number(cost) - true) <= 0.3 * true, f"{true:.3g}")


@says(r"^It moves when {R} runs, about every {L}\.$")
def moves_at_a_regrid(read: Reading, region: str, period: str) -> None:
    if region == "rebalance":
        return own_rebalancing(read, period, "")
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / read.program.steps)
    read.guess("moves at a regrid", region == "regrid" and isinstance(read.program, Particles)
               and abs(steps / read.program.period - 1) < 0.3)


@says(r"^No other interval would save much")
def no_other_interval(read: Reading) -> None:
    now = read.program.interval
    best = max([saved_by(read, *rebalanced(read, now * by)) for by in (0.25, 0.5, 2, 4)])
    read.guess("no other interval", not now or best < 0.05 * read.wall, f"{best / read.wall:.0%}")


@says(r"^Rebalancing every {L} would save " + SAVING + "( less its own cost)?")
def interval(read: Reading, period: str, *words: str) -> None:
    program = read.program
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / program.steps)
    load, phases = rebalanced(read, steps)
    if words[-1] and program.interval:
        load[:, :, :2], phases = program.load[:, :, :2], program.phases
    saves(read, "rebalancing", saved_by(read, load, phases), *words[:-1])


@says(r"^Rebalancing every {L} .* less its own cost, and pays if one rebalance takes under {D}", clause=True)
def break_even(read: Reading, period: str, told: str) -> None:
    """At half that cost, it must not lose much."""
    program = read.program
    steps = number(period) / (1 if "step" in period else read.truth.run.wall / program.steps)
    load = rebalanced(read, steps)[0]
    load[:, :, :2 * bool(program.interval)] = program.load[:, :, :2 * bool(program.interval)]
    added = program.solving.sum() * (1 / steps - (1 / program.interval if program.interval else 0))
    left = saved_by(read, load) - added * number(told) / 2
    read.guess("rebalancing pays", left > -0.03 * read.wall, f"{left / 1e9:.3g} s")


@says(r"^About {D} \({P}\) changes within a few steps")
def unsavable(read: Reading, told: str, *_: str) -> None:
    program = read.program
    load = rebalanced(read, 2)[0]
    load[:, :, :2 * bool(program.interval)] = program.load[:, :, :2 * bool(program.interval)]
    left = read.uneven - max(saved_by(read, load), 0)
    read.guess("unsavable", number(told) < 2 * left + 0.05 * read.wall, f"{left / 1e9:.3g} s")
