"""Does to a program what the report's findings say, and runs it again to see what each fix saves."""

import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property, partial

import numpy as np
from naming import Planted
from program import Array
from truth import Record, Truth, numbers_in
from words import first_duration

UNEVEN = ("Uneven steps", "Uneven work")


@dataclass
class Saving:
    removed: float
    dealt_out: float  # If the work that is taken away is dealt out among all ranks.
    alone: Callable[[], float] = float  # Plays the run with this fix and no other.


class Fixes:
    """Each finding takes its part out of the values, the most particular ones first, so that no time is taken twice.
    They are then made in the report's order."""

    def __init__(self, truth: Truth) -> None:
        self.truth, self.program = truth, truth.program
        self.load, self.noise = self.program.load * truth.lingering, self.program.noise / truth.lingering
        self.final_wall = truth.run.wall

    def savings(self, findings: list[Record]) -> list[Saving]:
        taken = {}
        for index in sorted(range(len(findings)), key=lambda index: generality(findings[index])):
            before = self.load * self.noise
            self.fix(findings[index])
            taken[index] = before - self.load * self.noise
        values, phases, savings = self.program.load * self.program.noise, self.program.phases, []
        for index, finding in enumerate(findings):
            if finding["kind"] == "standstill" and self.truth.ending:
                hung = self.truth.ending.hung
                savings.append(Saving(hung, hung, partial(float, hung)))
                continue
            if finding["kind"] == "turns":
                phases = [replace(phase, in_turn=False) for phase in phases]
            values = np.maximum(values - taken[index], 0)
            removed = self.program.run(values, phases).wall
            dealt = removed if finding["dealt_out_ns"] is None else self.program.run(
                values + self.shared(finding, taken[index], values), phases).wall
            savings.append(Saving(self.final_wall - removed, self.final_wall - dealt,
                                  partial(self.alone, finding, taken[index])))
            if finding["dealt_out_ns"] == finding["lost_ns"]:
                values, removed = np.maximum(values + self.shared(finding, taken[index], values), 0), dealt
            self.final_wall = removed
        return savings

    def alone(self, finding: Record, taken: Array) -> float:
        values = self.truth.run.given - taken
        if finding["dealt_out_ns"] == finding["lost_ns"]:
            values += self.shared(finding, taken, values)
        phases = [replace(of, in_turn=of.in_turn and finding["kind"] != "turns") for of in self.program.phases]
        return self.truth.run.wall - self.program.run(np.maximum(values, 0), phases).wall

    def shared(self, finding: Record, taken: Array, left: Array) -> Array:
        """What each rank gets of the work that was taken from its component. A slow group gets ranks from the
        others, so there all have more of their own work."""
        if finding["kind"] != "slow_group":
            parts = [slice(ranks.start, ranks.stop) for ranks in self.program.groups.values()]
            return np.concatenate([self.shared_in(finding, taken[:, part], left[:, part]) for part in parts], 1)
        own = self.program.even.copy()
        own[:, :, self.program.waits] = 0
        return np.asarray(own / own.sum(2, keepdims=True) * taken.sum(2).mean(1)[:, None, None])

    def shared_in(self, finding: Record, taken: Array, left: Array) -> Array:
        """The work of named ranks goes to those that are lightest in its phase. Other fixes only move work."""
        given = np.repeat(taken.mean(1, keepdims=True), taken.shape[1], 1)
        for phase in self.program.phases if finding["ranks"] and finding["kind"] != "uneven_load" else []:
            by_step = np.maximum(taken[:, :, phase.work].sum((1, 2)), 0)
            if by_step.sum() > 1:
                when = by_step / by_step.sum()
                room = room_below(when @ left[:, :, phase.work].sum(2), when @ by_step)
                given[:, :, phase.work] *= (room / room.mean())[:, None]
        return np.asarray(given)

    def fix(self, finding: Record) -> None:
        if not finding["lost_ns"] and not re.search("would (probably )?save", finding["text"]):
            return  # It only explains, so it takes no time from a finding that is priced.
        program, truth = self.program, self.truth
        if finding["kind"] == "standstill" and truth.ending:
            return  # It lies after the steps.
        if finding["kind"] == "stopped" and program.stop:
            cells = np.ix_(np.arange(program.steps), finding["ranks"], np.array(program.stop.regions))
            self.load[cells] -= program.stop.extra[:, finding["ranks"]] * truth.lingering[cells]
            return
        steps = np.arange(program.steps)[truth.program_steps(finding["first_step"], finding["steps"])]
        if finding["claim"] and finding["touched_steps"] < finding["steps"] / 2 and not truth.by_ticks:
            steps = np.array(numbers_in(finding["claim"]["steps"]))
        named = [finding["region"], *finding["other_regions"]]
        columns = [truth.column(region) for region in named] if finding["region"] else program.work
        if finding["kind"] == "slow_group" and len(program.groups) > 1:
            return self.fix_group(finding, steps)
        for column in program.work if finding["title"] in UNEVEN else columns:
            self.fix_region(finding, steps, column)

    def fix_group(self, finding: Record, steps: Array) -> None:
        """The group's usual rank becomes as quick as that of the slowest other group."""
        totals = (self.load * self.noise)[steps][:, :, self.program.work].sum((0, 2))
        others = max(np.median(totals[ranks]) for ranks in self.program.groups.values()
                     if finding["ranks"][0] not in ranks)
        own = np.median(totals[finding["ranks"]])
        self.load[np.ix_(steps, finding["ranks"], np.array(self.program.work))] *= min(others / own, 1)

    def fix_region(self, finding: Record, steps: Array, column: int) -> None:
        """Ranks are compared among those that run the region, each as if it had an equal share of it."""
        program = self.program
        members = np.flatnonzero(program.shares[:, column])
        shares = program.shares[members, column] / program.shares[members, column].mean()
        cells = (steps[:, None], members, column)
        load, noise, lingering = self.load[cells] / shares, self.noise[cells], self.truth.lingering[cells]
        named = np.isin(members, finding["ranks"])
        ranks, peers = np.flatnonzero(named), np.flatnonzero(~named)
        if finding["ranks"] and not named.any():
            return
        if finding["title"] == "Lasting differences":
            levels = (load * noise).mean(0) + 1
            load = load * levels.mean() / levels
        elif finding["ranks"] and (finding["claim"] or finding["kind"] != "stalls"):
            if len(peers):
                # Ranks that are blamed for having a larger share than their peers lose that too.
                kept = self.moving_beneath(finding, column)[cells[:2]] / shares
                level = np.median((load - kept * lingering)[:, peers], 1)[:, None]
                level = level * np.minimum(np.median(shares[peers]) / shares[ranks], 1) + kept[:, ranks]
                load[:, ranks] = np.minimum(load[:, ranks], level * lingering[:, np.resize(peers, len(ranks))])
                noise[:, ranks] = np.roll(noise[:, np.resize(peers, len(ranks))], 1, 0)
            else:
                # Nobody else runs the region. If it is what the finding blames, all of it is excess.
                load = np.minimum(load, 0 if finding["region"] else program.even[cells] * lingering / shares)
        elif finding["kind"] == "stalls":
            whose = ranks if finding["ranks"] else peers
            load[:, whose] = (without_spikes(load * noise, first_duration(finding["text"])) / noise)[:, whose]
        elif finding["kind"] == "slowdown":
            load = load * np.minimum(self.usual(finding, steps, column) / (load.mean(1) + 1), 1)[:, None]
        elif finding["title"] in UNEVEN:
            load, noise = (load * noise).mean(1, keepdims=True), np.ones_like(noise)
        elif finding["kind"] != "turns":
            taken = program.load[cells] * lingering / shares - load
            delays = np.clip(program.delays[cells] * lingering / shares - np.maximum(taken, 0), 0, load)
            load = (load - delays).mean(1, keepdims=True) + delays
        self.load[cells], self.noise[cells] = load * shares, noise

    @cached_property
    def planted(self) -> list[Planted]:
        return [Planted(self.truth, cause) for cause in self.program.causes if cause.extra.sum((0, 2)).max() > 0]

    def moving_beneath(self, finding: Record, column: int) -> Array:
        """By step and rank, the load of other causes that passes over the ranks of a cause that stays. Mending a slow
        host does not take away its daylight. Once the program has rebalanced, no load is one cause's."""
        moving = np.zeros(self.load.shape[:2])
        if not self.program.interval and any(of.is_set and not of.what_is_missed([finding]) for of in self.planted):
            for of in self.planted:
                if not of.is_set and not of.cause.is_delay and column in of.cause.regions:
                    moving += of.cause.extra[:, :, of.cause.regions.index(column)]
        return moving

    def usual(self, finding: Record, steps: Array, column: int) -> float:
        """What the mean rank takes without a slowdown."""
        level = self.load[:, self.program.shares[:, column] > 0, column].mean(1)
        others = level[steps[:max(len(steps) // 20, 1)]] if " at first" in finding["text"] else np.delete(level, steps)
        return float(np.median(others if len(others) else level))


def room_below(levels: Array, ns: float) -> Array:
    """What each gets if the lowest are raised to one level, by `ns` in all."""
    level = ((np.sort(levels).cumsum() + ns) / np.arange(1, len(levels) + 1)).min()
    return np.asarray(np.maximum(level - levels, 0))


def generality(finding: Record) -> tuple[int, int]:
    order = ["Stopped", "named", "Stalls", "lasting", "Slowdown", "Lasting differences", "field", *UNEVEN]
    named = finding["ranks"] and finding["kind"] != "uneven_load"
    lasts = finding["kind"] != "stalls" and not finding["period"] and 2 * finding["touched_steps"] >= finding["steps"]
    title = ("lasting" if lasts else "named") if named else finding["title"] if finding["title"] in order else "field"
    return order.index("Stopped" if finding["kind"] == "stopped" else title), finding["touched_steps"]


def without_spikes(values: Array, size: float) -> Array:
    """Takes out what stands above both a rank's steps nearby and its peers by a third of `size` or more."""
    ran = values.max(1) > 0
    if not ran.any():
        return values
    middle = np.median(values[ran], 1, keepdims=True) + 1
    near = np.lib.stride_tricks.sliding_window_view(np.pad(values[ran] / middle, ((4, 4), (0, 0)), "symmetric"), 9, 0)
    usual = np.quantile(near, 0.4, axis=2) * middle
    values = values.copy()
    values[ran] = np.where(values[ran] - usual > size / 3, usual, values[ran])
    return values
