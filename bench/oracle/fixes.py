"""Does to a program what the report's findings say, and runs it again to see what each fix saves."""

from dataclasses import dataclass, replace

import numpy as np
from program import Array
from truth import Record, Truth, numbers_in
from words import first_duration


@dataclass
class Saving:
    removed: float
    dealt_out: float  # If the work that is taken away is dealt out among all ranks.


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
            if finding["kind"] == "turns":
                phases = [replace(phase, in_turn=False) for phase in phases]
            values = np.maximum(values - taken[index], 0)
            removed = self.program.run(values, phases).wall
            dealt = removed if finding["dealt_out_ns"] is None else self.program.run(
                values + taken[index].mean(1, keepdims=True), phases).wall
            savings.append(Saving(self.final_wall - removed, self.final_wall - dealt))
            if finding["dealt_out_ns"] == finding["lost_ns"]:
                values, removed = np.maximum(values + taken[index].mean(1, keepdims=True), 0), dealt
            self.final_wall = removed
        return savings

    def fix(self, finding: Record) -> None:
        program, truth = self.program, self.truth
        steps = np.arange(program.steps)[truth.program_steps(finding["first_step"], finding["steps"])]
        if finding["claim"] and finding["touched_steps"] < finding["steps"] / 2 and not truth.by_ticks:
            steps = np.array(numbers_in(finding["claim"]["steps"]))
        named = [finding["region"], *finding["other_regions"]]
        columns = [truth.column(region) for region in named] if finding["region"] else program.work
        for column in program.work if finding["title"] == "Uneven steps" else columns:
            load, noise = self.load[steps, :, column], self.noise[steps, :, column]
            if finding["title"] == "Lasting differences":
                levels = (load * noise).mean(0) + 1
                load = load * levels.mean() / levels
            elif finding["ranks"] and (finding["claim"] or finding["kind"] != "stalls"):
                ranks, peers = finding["ranks"], np.setdiff1d(np.arange(program.ranks), finding["ranks"])
                load[:, ranks] = np.minimum(load[:, ranks], np.median(load[:, peers], 1, keepdims=True)
                                            * truth.lingering[steps, :, column][:, np.resize(peers, len(ranks))])
                noise[:, ranks] = np.roll(noise[:, np.resize(peers, len(ranks))], 1, 0)
            elif finding["kind"] == "stalls":
                ranks = finding["ranks"] or slice(None)
                load[:, ranks] = (without_spikes(load * noise, first_duration(finding["text"])) / noise)[:, ranks]
            elif finding["kind"] == "slowdown":
                load = load * np.minimum(self.usual(finding, steps, column) / (load.mean(1) + 1), 1)[:, None]
            elif finding["title"] == "Uneven steps":
                load, noise = (load * noise).mean(1, keepdims=True), np.ones_like(noise)
            elif finding["kind"] != "turns":
                taken = (program.load * truth.lingering)[steps, :, column] - load
                delays = np.clip((program.delays * truth.lingering)[steps, :, column] - np.maximum(taken, 0), 0, load)
                load = (load - delays).mean(1, keepdims=True) + delays
            self.load[steps, :, column], self.noise[steps, :, column] = load, noise

    def usual(self, finding: Record, steps: Array, column: int) -> float:
        """What the mean rank takes without a slowdown."""
        level = self.load[:, :, column].mean(1)
        others = level[steps[:max(len(steps) // 20, 1)]] if " at first" in finding["text"] else np.delete(level, steps)
        return float(np.median(others if len(others) else level))


def generality(finding: Record) -> tuple[int, int]:
    order = ["named", "Stalls", "lasting", "Slowdown", "Lasting differences", "field", "Uneven steps"]
    named = finding["ranks"] and finding["kind"] != "uneven_load"
    lasts = finding["kind"] != "stalls" and not finding["period"] and 2 * finding["touched_steps"] >= finding["steps"]
    title = ("lasting" if lasts else "named") if named else finding["title"] if finding["title"] in order else "field"
    return order.index(title), finding["touched_steps"]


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
