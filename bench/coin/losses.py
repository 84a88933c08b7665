"""What a trial's program lost to each part of the tracer. Each part has a control within the same run."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from tossed_run import Array, Trial

BEAT, APART = 1.28, 0.256  # As in src/model/beat.h.
BEAT_LASTS = 0.15  # Work that begins within so long is the beat's.
LEAST_BEAT = 0.01
LONG_BURST = 0.001  # Processor time. A plain mean is taken of what these cost.
# A delay shows in the step under way, and then passes from rank to rank. Longer windows gave the same, but for noise.
STEPS_BEFORE, STEPS_AFTER = 1, 2
NEIGHBOURS = 4
NOISE_KEPT = 1.5  # In standard deviations of the usual noise.


@dataclass
class Share:
    """Of the run, in percent."""
    value: float = 0
    variance: float = 0

    @property
    def margin(self) -> float:
        """It holds 95%."""
        return float(1.96 * self.variance ** 0.5)

    def __add__(self, other: "Share") -> "Share":
        return Share(self.value + other.value, self.variance + other.variance)

    def __mul__(self, factor: float) -> "Share":
        return Share(self.value * factor, self.variance * factor ** 2)

    def __str__(self) -> str:
        return f"{self.value:+.3f}% ±{self.margin:.3f}"


def toss(numbers: ArrayLike) -> Array:
    mixed = np.array(numbers, np.uint64) % np.uint64(2 ** 30) * np.uint64(0x9E3779B97F4A7C15)
    return ((mixed ^ mixed >> np.uint64(32)) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(63)).astype(float)


def mean_of(values: Array) -> Share:
    return Share(float(values.mean()), float(values.var(ddof=1) / len(values)))


def shift_of(values: Array) -> Share:
    """Huber's mean, for a small cost that each value has. The machine's own stalls would drown it in a plain mean."""
    centre = float(np.median(values))
    reach = NOISE_KEPT * 1.48 * np.median(abs(values - centre))
    for _ in range(20):
        centre += float(np.clip(values - centre, -reach, reach).mean())
    inside = float(np.mean(abs(values - centre) <= reach))
    return Share(centre, mean_of(np.clip(values - centre, -reach, reach)).variance / inside ** 2)


def joined(windows: Array) -> Array:
    """Those that overlap become one."""
    windows = windows[np.argsort(windows[:, 0])]
    ends = np.maximum.accumulate(windows[:, 1])
    is_first = windows[:, 0] > np.append(-np.inf, ends)[:-1]
    return np.stack([windows[is_first, 0], ends[np.roll(is_first, -1)]], axis=1)


def meets(windows: Array, others: Array) -> Array:
    """1 for each window that overlaps one of `others`, which are in order and apart."""
    begun, ended = np.searchsorted(others[:, 0], windows[:, 1]), np.searchsorted(others[:, 1], windows[:, 0])
    return np.array(begun > ended, float)


class Losses:
    """The steps before the first toss give the tracer's own work, and the later ones the wrappers."""

    def __init__(self, trial: Trial, skipped_seconds: float) -> None:
        self.trial = trial
        self.begin, self.end = trial.begins[0] + skipped_seconds, trial.begins[trial.toss_from]
        self.lengths = np.diff(trial.begins)
        self.usual = np.resize([np.median(self.lengths[phase::trial.cycle]) for phase in range(trial.cycle)],
                               len(self.lengths))
        self.done = np.append(0, np.cumsum(self.usual))
        self.margins = np.array([-STEPS_BEFORE, STEPS_AFTER]) * self.usual.mean()
        self.work = float(self.progress(np.array([[self.begin, self.end]]))[0])

        numbers = np.arange(np.ceil(self.begin / BEAT), np.floor(self.end / BEAT))
        is_late = toss(numbers + trial.first_beat)
        moments, self.to_control = numbers * BEAT + APART * is_late, APART * (1 - 2 * is_late)
        slices = self.within(np.concatenate([np.empty((0, 2)), *trial.slices.values()]))
        ends = [slices[(at <= slices[:, 0]) & (slices[:, 0] < at + BEAT_LASTS), 1].max(initial=at + LEAST_BEAT)
                for at in moments]
        self.beat_windows = np.stack([moments, ends], axis=1) + self.margins
        others = slices[meets(slices, self.beat_windows) == 0]
        bursts = joined(others + self.margins)
        ran = np.bincount(np.searchsorted(bursts[:, 0], others[:, 0]) - 1, np.diff(others)[:, 0], len(bursts))
        self.long_bursts, self.short_bursts = bursts[ran >= LONG_BURST], bursts[ran < LONG_BURST]
        self.busy_windows = joined(np.concatenate([self.beat_windows, self.long_bursts]))

    def within(self, times: Array) -> Array:
        firsts = times if times.ndim == 1 else times[:, 0]
        return np.compress((self.begin <= firsts) & (firsts < self.end), times, axis=0)

    def progress(self, windows: Array) -> Array:
        return np.diff(np.interp(windows, self.trial.begins, self.done))[:, 0]

    def missing(self, windows: Array, to_control: Array) -> Array:
        return self.progress(windows + to_control[:, None]) - self.progress(windows)

    def beats(self, shift: float = 0) -> Share:
        """With a shift it should be nothing."""
        lost = self.missing(self.beat_windows + shift, self.to_control)
        return mean_of(lost) * (100 * len(lost) / self.work)

    def scattered(self, windows: Array, average: Callable[[Array], Share], avoided: Array) -> Share:
        """For events at moments of the tracer's own choice. Each has its controls just before and after it. Where
        one of the three meets an `avoided` window, the others stand in for that event."""
        apart = np.diff(windows)[:, 0]
        is_clear = meets(windows + np.outer(apart, [-1, 1]), avoided) == 0
        if is_clear.sum() < 2:
            return Share()
        lost = average(np.concatenate([self.missing(windows, side * apart)[is_clear] for side in (-1., 1.)]))
        lost.variance *= 1.5  # Two differences share each event's own window.
        return lost * (100 * len(windows) / self.work)

    def between_beats(self) -> Share:
        return (self.scattered(self.long_bursts, mean_of, self.beat_windows)
                + self.scattered(self.short_bursts, shift_of, self.busy_windows))

    def samples(self) -> Share:
        times = self.within(self.trial.samples)
        return self.scattered(times[:, None] + self.margins, shift_of, self.busy_windows)

    def wrappers(self) -> Share:
        """For each kind of step, the difference between the two ways. The machine's pace drifts, so each step is
        first set against those around it."""
        first, cycle = self.trial.toss_from, self.trial.cycle
        excess = (self.lengths - self.usual)[first:]
        around = np.lib.stride_tricks.sliding_window_view(np.pad(excess, NEIGHBOURS, "reflect"), 2 * NEIGHBOURS + 1)
        excess = excess - np.median(np.delete(around, NEIGHBOURS, axis=1), axis=1)
        is_straight = toss(range(first, len(self.lengths))) == 1
        total = Share()
        for phase in range(cycle):
            own, way = excess[phase::cycle], is_straight[phase::cycle]
            total += shift_of(own[~way]) + shift_of(-own[way])
        return total * (100 / float(self.usual[:cycle].sum()))
