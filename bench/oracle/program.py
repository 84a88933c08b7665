"""A simulated parallel program, and how it runs. It knows nothing of what the report can say.

A program is a list of phases. In each, every rank works in some regions and then waits for some other ranks, so all
waits follow from arrival times. The load of a region is even but for the causes that were planted. All times are in
nanoseconds. The subclasses draw programs from a seed.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]
Mask = npt.NDArray[np.bool_]
Choice = TypeVar("Choice")
# From when each rank arrives at a wait in some step, to when it may leave.
Coupling = Callable[[Array, int], Any]
# Some ranks, the regions that they pass through in a step, and the time in each by step and rank.
Timeline = tuple[Array, list[int], list[Array]]

WORK_NAMES = ["advect", "mixing", "ice", "tides", "eos", "forcing", "tracers", "momentum", "pressure", "drag"]
MS = 1e6


@dataclass
class Phase:
    work: list[int]  # Regions.
    wait: int
    coupling: Coupling
    runs: Mask  # In which steps.
    in_turn: bool = False  # The ranks do its work one after another.


@dataclass
class Run:
    values: Array  # By step, rank and region.
    ends: Array  # By step and rank.
    given: Array  # The values that it was played from, in which a wait is only its transfer.

    @property
    def wall(self) -> float:
        return float(self.ends[-1].max())


@dataclass
class Ending:
    """How a run ended in which ranks died. The arrays are by rank."""

    died: Mask
    ends: Array
    regions: Array  # Where each was at its end, or -1.
    stays: Array  # How long it had been there.
    tail: Array  # Its time in each region after its last whole step.
    pieces: list[tuple[int, Array]]  # The same in the order in which it passed.
    victims: Mask  # They died first, or hung.
    steps: Array  # How many it completed.
    hung: float  # How long the job went on while nobody could complete a step.


@dataclass
class Cause:
    """Something that was planted to hold the program up."""

    kind: str
    story: str
    regions: list[int]
    extra: Array  # The time that it adds, by step, rank and each of its regions.
    is_delay: bool = False  # It is no work, so no partitioner can move it.
    source: Mask | None = None  # The ranks at fault, if others suffer from it too.
    nature: str = ""  # "more_work" or "slower", if the program has counts that tell.

    def at_fault(self) -> Mask:
        return np.asarray(self.extra.any((0, 2))) if self.source is None else self.source


class Program:
    """`load` is by step, rank and region: the work, and in a wait the transfer. `noise` multiplies it. `even` is the
    load without the causes, and `delays` the part of the load that is no work."""

    steps: int
    ranks: int
    host_ranks: int  # Zero if the trace is not to know the hosts.
    solving: Mask  # The steps of the main loop.
    mesh: list[int]  # The regions whose work a partitioner deals out.
    noise: Array
    interval = 0  # The program rebalances every so many steps.
    stages = 1  # Of its pipelines.
    long = False
    stop: Cause | None = None  # The cause that is a stop by a signal.
    budget_shares = (0.25, 0.8)  # A short budget lies between these shares of what full detail takes.
    tracings = {"replay": .3, "clock": .3, "ticks": .15, "budget": .15, "windows": .1}  # How often each is drawn.

    def __init__(self, seed: int) -> None:
        self.random = np.random.default_rng(seed)
        self.story: list[str] = []
        self.names: list[str] = []
        self.waits: list[int] = []
        self.phases: list[Phase] = []
        self.causes: list[Cause] = []
        self.counts: dict[str, Array] = {}  # Each is by step and rank.
        self._columns: list[Array] = []

    @cached_property
    def groups(self) -> dict[str, range]:
        """The ranks of each component."""
        return {"all": range(self.ranks)}

    @cached_property
    def shares(self) -> Array:
        """By rank and region: the load without the causes, as a multiple of the mean over all ranks."""
        most = self.even.max(0)
        return np.where(np.ptp(most, axis=0) > 0, most / np.maximum(most.mean(0), 1e-9), 1)

    def evened(self, values: Array) -> Array:
        """Each region's time in each step, dealt out among the ranks that run it."""
        return np.asarray(values.mean(1, keepdims=True) * self.shares)

    def balanced(self, values: Array) -> Array:
        """The values with all work dealt out evenly."""
        values = values.copy()
        values[:, :, self.work] = self.evened(values)[:, :, self.work]
        return values

    def bubble(self) -> float:
        """How long the mean rank would be idle even with no cause, no noise and no transfers."""
        return 0

    def without(self, cause: Cause) -> Array:
        """The values that the program would have had without one of its causes."""
        if cause.is_delay or not self.interval:
            return np.asarray((self.load - self._spread(cause)) * self.noise)
        load = self.rebalanced(self.interval, undealt=self.undealt - self._spread(cause))[0]
        return np.asarray((load + self.delays) * self.noise)

    def _spread(self, cause: Cause) -> Array:
        extra = np.zeros_like(self.even)
        extra[:, :, cause.regions] = cause.extra
        return extra

    def lingering(self) -> Array:
        """The part of the noise that lasts for some steps, as the median of five. It cannot be told from load, and can
        be dealt out."""
        padded = np.pad(self.noise, ((2, 2), (0, 0), (0, 0)), "edge")
        less, more = np.minimum(padded[:-1], padded[1:]), np.maximum(padded[:-1], padded[1:])
        # Of the two steps before and the two after, these are the middle two.
        one, other = np.maximum(less[:-3], less[3:]), np.minimum(more[:-3], more[3:])
        return np.asarray(np.clip(self.noise, np.minimum(one, other), np.maximum(one, other)))

    def rebalanced(self, interval: int, speeds: Array | float = 1,
                   undealt: Array | None = None) -> tuple[Array, list[Phase]]:
        """The load without the delays, and the phases, if the work is dealt out every so many steps."""
        load, phases = (self.undealt if undealt is None else undealt) * speeds, list(self.phases)
        firsts = np.flatnonzero(self.solving)[::interval] if interval else np.zeros(0, int)
        for first in firsts:
            steps = first + np.flatnonzero(self.solving[first:first + interval])
            load[steps] = self.dealt(load[steps], load[first][:, self.mesh].sum(1))
        load /= speeds
        if self.interval:
            phases[0] = replace(phases[0], runs=np.isin(np.arange(self.steps), firsts))
            load[:, :, :2] = self.even[:, :, :2].max(0) * phases[0].runs[:, None, None]
        return load, phases

    def dealt(self, load: Array, weights: Array) -> Array:
        """Each rank over the mean weight gives up that share of its cells, and the others take them."""
        over = weights - weights.mean()
        if np.ptp(weights) <= 1e-9 * weights.max():
            return load
        shed = load[:, :, self.mesh] * (np.maximum(over, 0) / np.where(weights, weights, 1))[:, None]
        taken = shed.sum(1, keepdims=True) * (np.minimum(over, 0) / np.minimum(over, 0).sum())[:, None]
        load = load.copy()
        load[:, :, self.mesh] += taken - shed
        return load

    def run(self, values: Array | None = None, phases: Sequence[Phase] = ()) -> Run:
        given = self.load * self.noise if values is None else values
        values, phases = given.copy(), phases or self.phases
        busy = [values[:, :, phase.work].sum(2) for phase in phases]
        ends = np.zeros((self.steps, self.ranks))
        clock = np.zeros(self.ranks)
        for step in range(self.steps):
            for phase, work in zip(phases, busy):
                if phase.runs[step]:
                    ready = clock + work[step]
                    last = np.full(self.ranks, clock.max() + work[step].sum()) if phase.in_turn else ready
                    clock = phase.coupling(last, step) + values[step, :, phase.wait]
                    values[step, :, phase.wait] = clock - ready
            ends[step] = clock
        return Run(values, ends, given)

    def ending(self, run: Run) -> Ending | None:
        """None if all ranks finished."""
        return None

    def length(self, run: Run) -> float:
        """With the time after the last whole step."""
        ending = self.ending(run)
        return float(ending.ends.max()) if ending else run.wall

    def timelines(self, run: Run) -> Iterator[Timeline]:
        # A rank waits for its turn before it works.
        order, pieces = [], []
        for phase in self.phases:
            work, wait = run.values[:, :, phase.work].sum(2), run.values[:, :, phase.wait]
            early = np.minimum(work.cumsum(1) - work, wait) * phase.in_turn
            order += [phase.wait, *phase.work, phase.wait]
            pieces += [early, *np.moveaxis(run.values[:, :, phase.work], 2, 0), wait - early]
        yield np.arange(self.ranks), order, pieces

    def in_ticks(self, run: Run, tick: float) -> Array:
        """The run's values as a clock would cut them."""
        edges = np.arange(np.ceil(self.length(run) / tick) + 1) * tick
        last = ending.pieces if (ending := self.ending(run)) else []
        ticks = np.zeros((len(edges) - 1, self.ranks, len(self.names)))
        for ranks, order, pieces in self.timelines(run):
            for rank, own in zip(ranks, np.stack(pieces, 2).swapaxes(0, 1)):
                times = np.append(own, [ns[rank] for _, ns in last])
                regions = np.append(np.tile(order, self.steps), [region for region, _ in last])
                clock = np.append(0, times.cumsum())
                for region in range(len(self.names)):
                    spent = np.append(0, (times * (regions == region)).cumsum())
                    ticks[:, rank, region] = np.diff(np.interp(edges, clock, spent))
        return ticks

    # Drawing.

    def _between(self, least: float, most: float) -> float:
        return float(np.exp(self.random.uniform(np.log(least), np.log(most))))

    def _pick(self, choices: Sequence[Choice]) -> Choice:
        return choices[self.random.integers(len(choices))]

    def _add_phase(self, work: dict[str, float], wait: str, coupling: Coupling, runs: Mask,
                   members: Mask | bool = True) -> None:
        first = len(self.names)
        for name, ns in {**work, wait: self._between(0.02, 2) * MS}.items():
            self.names.append(name)
            self._columns.append(np.outer(runs, np.full(self.ranks, ns) * members))
        self.waits.append(len(self.names) - 1)
        self.phases.append(Phase(list(range(first, self.waits[-1])), self.waits[-1], coupling, runs))

    def _end_phases(self) -> None:
        self.even = np.stack(self._columns, 2)
        self._columns.clear()
        self.work = [region for region in range(len(self.names)) if region not in self.waits]
        self.undealt = self.even.copy()
        self.delays = np.zeros_like(self.even)

    def _plant(self, cause: Cause) -> None:
        self.causes.append(cause)
        self.story.append(cause.story)
        (self.delays if cause.is_delay else self.undealt)[:, :, cause.regions] += cause.extra

    def _end_causes(self, measured: Sequence[Array]) -> None:
        self.noise = self._draw_noise(measured)
        self.load: Array = self.rebalanced(self.interval)[0] + self.delays

    def _draw_noise(self, measured: Sequence[Array]) -> Array:
        shape = self.even.shape
        lasting = 1 + self._between(0.001, 0.01) * self.random.normal(size=(1, self.ranks, 1))
        if measured and self.random.random() < 0.25:
            # Each rank borrows a measured rank's factors, from a step of its own on.
            source = self._pick(measured)
            self.story.append("measured noise")
            steps = (np.arange(self.steps)[:, None, None] + self.random.integers(len(source), size=shape[1:]))
            ranks = self.random.integers(source.shape[1], size=shape[1:])
            return np.asarray(lasting * source[steps % len(source), ranks])
        size, memory = self._between(0.005, 0.08), self._pick([0, 0, 0.5, 0.9])
        self.story.append(f"noise {size:.1%}, memory {memory}")
        draws = self.random.normal(size=shape)
        for step in range(1, self.steps):
            draws[step] = memory * draws[step - 1] + np.sqrt(1 - memory ** 2) * draws[step]
        return np.asarray(lasting * np.exp(size * draws))


def barrier(ready: Array, step: int) -> Array:
    return np.full_like(ready, ready.max())


def places_on(grid: Sequence[int]) -> Array:
    """By axis and rank."""
    return np.stack(np.unravel_index(np.arange(np.prod(grid)), grid))


def neighbours_on(grid: Sequence[int], edges: Any) -> Array:
    """A column for each rank, with itself and its neighbours. `edges` is "wrap" or "clip"."""
    moves = [by * axis for axis in np.eye(len(grid), dtype=int) for by in (-1, 0, 1)]
    return np.stack([np.ravel_multi_index(places_on(grid) + move[:, None], grid, edges) for move in moves])


def noise_in(timings: Array, waits: Sequence[int]) -> Array:
    """The largest work region of measured timings as factors by step and rank, without either's own level."""
    sums = timings.sum((0, 1))
    sums[list(waits)] = 0
    line = timings[:, :, sums.argmax()] + 1
    line = line / np.median(line, 1, keepdims=True)
    factors: Array = line / np.median(line, 0)
    return factors
