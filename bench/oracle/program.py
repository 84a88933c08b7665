"""Draws a parallel program from a seed, and runs it. It knows nothing of what the report can say.

A program is a list of phases. In each, every rank works in some regions and then waits for some other ranks. The load
of a region is even but for the disturbances, each the product of a random shape over the ranks and one over time. All
times are in nanoseconds.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]
Mask = npt.NDArray[np.bool_]
Choice = TypeVar("Choice")
# From when each rank arrives at a wait in some step, to when it may leave.
Coupling = Callable[[Array, int], Any]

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

    @property
    def wall(self) -> float:
        return float(self.ends[-1].max())


class Program:
    """`load` is by step, rank and region: the work, and in a wait the transfer. `noise` multiplies it."""

    def __init__(self, seed: int, measured: Sequence[Array] = (), long: bool = False) -> None:
        """A `long` one has few ranks, and so many steps that the report decodes only some."""
        self.random = np.random.default_rng(seed)
        self.story: list[str] = []
        self.steps = int(self._between(100, 600))
        self.grid = [int(self._between(*sides)) for sides in self._pick([[(8, 256)], [(3, 24)] * 2, [(2, 8)] * 3])]
        self.long = long
        if long:
            self.steps, self.grid = int(self._between(66_000, 72_000)), [int(self._between(4, 17))]
        self.ranks = int(np.prod(self.grid))
        self.host_ranks = self._pick([0] + [n for n in (4, 8, 16, 32, 64) if 3 * n <= self.ranks] * 2)
        self.places = np.stack(np.unravel_index(np.arange(self.ranks), self.grid))
        self.story.append(f"{self.steps} steps, grid {self.grid}, {self.host_ranks} ranks a host")

        self.names: list[str] = []
        self.waits: list[int] = []
        self.phases: list[Phase] = []
        self._columns: list[Array] = []
        self._draw_phases()
        self.even = np.stack(self._columns, 2)
        self.work = [region for region in range(len(self.names)) if region not in self.waits]
        self.mesh = [region for region in self.work if self.names[region] in WORK_NAMES]
        self.load = self.even.copy()
        self.delays = np.zeros_like(self.even)
        for _ in range(self._pick([0, 1, 1, 1, 1, 2, 2, 3])):
            self._disturb()
        self.noise = self._draw_noise(measured)
        self.undealt = self.load
        self.load = self.rebalanced(self.interval)[0] + self.delays

    def lingering(self) -> Array:
        """The part of the noise that lasts for some steps. It cannot be told from load, and can be dealt out."""
        near = np.lib.stride_tricks.sliding_window_view(np.pad(self.noise, ((2, 2), (0, 0), (0, 0)), "edge"), 5, 0)
        lingering: Array = np.sort(near, 3)[..., 2]
        return lingering

    def rebalanced(self, interval: int, speeds: Array | float = 1) -> tuple[Array, list[Phase]]:
        """The load without the delays, and the phases, if the work is dealt out every so many steps."""
        load, phases = self.undealt * speeds, list(self.phases)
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
        shed = load[:, :, self.mesh] * (np.maximum(over, 0) / weights)[:, None]
        taken = shed.sum(1, keepdims=True) * (np.minimum(over, 0) / np.minimum(over, 0).sum())[:, None]
        load = load.copy()
        load[:, :, self.mesh] += taken - shed
        return load

    def run(self, values: Array | None = None, phases: Sequence[Phase] = ()) -> Run:
        values = self.load * self.noise if values is None else values.copy()
        phases = phases or self.phases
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
        return Run(values, ends)

    def in_ticks(self, run: Run, tick: float) -> Array:
        """The run's values as a clock would cut them."""
        # A rank waits for its turn before it works.
        order, pieces = [], []
        for phase in self.phases:
            work, wait = run.values[:, :, phase.work].sum(2), run.values[:, :, phase.wait]
            early = np.minimum(work.cumsum(1) - work, wait) * phase.in_turn
            order += [phase.wait, *phase.work, phase.wait]
            pieces += [early, *np.moveaxis(run.values[:, :, phase.work], 2, 0), wait - early]
        edges = np.arange(np.ceil(run.wall / tick) + 1) * tick
        ticks = np.zeros((len(edges) - 1, self.ranks, len(self.names)))
        for rank, own in enumerate(np.stack(pieces, 2).swapaxes(0, 1)):
            clock = np.append(0, own.cumsum())
            for region in range(len(self.names)):
                spent = np.append(0, (own * np.equal(order, region)).cumsum())
                ticks[:, rank, region] = np.diff(np.interp(edges, clock, spent))
        return ticks

    # Drawing.

    def _between(self, least: float, most: float) -> float:
        return float(np.exp(self.random.uniform(np.log(least), np.log(most))))

    def _pick(self, choices: Sequence[Choice]) -> Choice:
        return choices[self.random.integers(len(choices))]

    def _add_phase(self, work: dict[str, float], wait: str, coupling: Coupling, runs: Mask) -> None:
        first = len(self.names)
        for name, ns in {**work, wait: self._between(0.02, 2) * MS}.items():
            self.names.append(name)
            self._columns.append(np.outer(runs, np.full(self.ranks, ns)))
        self.waits.append(len(self.names) - 1)
        self.phases.append(Phase(list(range(first, self.waits[-1])), self.waits[-1], coupling, runs))

    def _draw_phases(self) -> None:
        step = np.arange(self.steps)
        start = self._pick([0, 0, 0, int(self._between(1, self.steps / 6))])
        end = self.steps - self._pick([0, 0, 0, int(self._between(1, self.steps / 12))])
        solving = (step >= start) & (step < end)
        self.solving = solving
        barrier = self._coupling("barrier")
        self.interval = self._pick([0] * 6 + [int(self._between(5, self.steps / 6))])
        if self.interval:
            self._add_phase({"rebalance": self._between(5, 500) * MS}, "rebalance_wait", barrier,
                            solving & ((step - start) % self.interval == 0))
            self.story.append(f"rebalancing every {self.interval}")
        if start > 0:
            self._add_phase({"set_up": self._between(10, 200) * MS}, "set_up_wait", barrier, step < start)
        names = [str(name) for name in self.random.permutation(WORK_NAMES)]
        family = self._pick([["barrier"], ["barrier", "halo"], ["halo"], ["halo", "sometimes"], ["members"],
                             ["barrier", "halo", "members", "sometimes"]])
        for index in range(self._pick([1, 1, 2, 2, 3])):
            work = {names.pop(): self._between(3, 100) * MS for _ in range(self._pick([1, 1, 2, 3]))}
            period = 1 if index == 0 else self._pick([1, 1, 1, int(self._between(2, 30))])
            kind = self._pick(family)
            self._add_phase(work, f"wait_{index}", self._coupling(kind), solving & (step % period == 0))
            self.story.append(f"{'+'.join(work)} then {kind}" + (f", every {period}" if period > 1 else ""))
        if end < self.steps:
            self._add_phase({"output": self._between(10, 200) * MS}, "output_wait", barrier, step >= end)
            if self.random.random() < 0.3:
                self.phases[-1].in_turn = True
                self._columns[-2] /= np.sqrt(self.ranks)
                self.story.append("output in turn")
        self.story.append(f"solving in steps {start}-{end - 1}")

    def _coupling(self, kind: str) -> Coupling:
        if kind == "barrier":
            return lambda ready, step: np.full_like(ready, ready.max())
        if kind == "members":
            size = int(np.prod(self.grid[1:])) if len(self.grid) > 1 else max(self.ranks // 4, 2)
            firsts, member = np.arange(0, self.ranks, size), np.arange(self.ranks) // size
            return lambda ready, step: np.maximum.reduceat(ready, firsts)[member]
        edges: Any = self._pick(["wrap", "clip"])
        moves = [by * axis for axis in np.eye(len(self.grid), dtype=int) for by in (-1, 0, 1)]
        near = np.stack([np.ravel_multi_index(self.places + move[:, None], self.grid, edges) for move in moves])
        period = int(self._between(3, 40)) if kind == "sometimes" else self.steps + 1
        return lambda ready, step: ready[near].max(0) if (step + 1) % period else np.full_like(ready, ready.max())

    def _shape_over_ranks(self) -> tuple[str, Array]:
        """From 0 to 1, by step and rank."""
        rank, step = np.arange(self.ranks), np.arange(self.steps)[:, None]
        sides = np.array(self.grid)[:, None, None]
        fixed = [] if self.interval else ["one", "some", "block", "host", "stride"]
        kind = self._pick(fixed + ["blob", "blob", "wave", "smooth"])
        if kind in ("blob", "wave"):
            speed = self._pick([0, 1, 1]) * self._between(0.3, 6) / self.steps
            moments = step // self._pick([1, 1, 5, 10, 20])
            moments = moments * self.steps / (moments.max() + 1)
            centre = self.random.random(sides.shape) + speed * self.random.normal(size=sides.shape) * moments
            away = (self.places[:, None, :] / sides - centre + 0.5) % 1 - 0.5
            distance = np.abs(away[-1]) if kind == "wave" else np.sqrt((away ** 2).sum(0))
            width, sharpness = self._between(0.04, 0.3), self._pick([2, 2, 8])
            return f"a {kind} {width:.2f} wide, crossing {speed * self.steps:.1f} times", \
                np.exp(-(distance / width) ** sharpness)
        if kind == "smooth":
            turns = self._pick([0, 1]) * self._between(0.3, 5)
            waves = sum(np.cos(2 * np.pi * (self.random.normal(size=len(self.grid)) @ (self.places / sides[:, 0])
                                            + self.random.random() + turns * self.random.normal() * step / self.steps))
                        for _ in range(4))
            return f"a smooth field, turning {turns:.1f} times", (waves - np.min(waves)) / np.ptp(waves)
        first = int(self.random.integers(self.ranks))
        stride = int(self._between(2, self.ranks / 2 + 1))
        chosen = {"one": rank == first,
                  "some": (self.random.random(self.ranks) < self._between(0.01, 0.3)) | (rank == first),
                  "block": (rank >= first) & (rank < first + self._between(1, self.ranks / 3)),
                  "host": rank // (self.host_ranks or 2) == first // (self.host_ranks or 2),
                  "stride": rank % stride == first % stride}[kind]
        return f"{kind} ({chosen.sum()} from rank {chosen.argmax()})", chosen * np.ones((self.steps, 1))

    def _shape_over_time(self) -> tuple[str, Array]:
        """From 0 to 1, by step."""
        step = np.arange(self.steps)
        first, length = int(self.random.integers(int(self.steps * 0.8))), int(self._between(1, self.steps / 2))
        period = int(self._between(3, self.steps / 5))
        shapes = [("always", np.ones(self.steps))] * 5 + [
            (f"from step {first}", step >= first),
            (f"for {length} steps from {first}", (step >= first) & (step < first + length)),
            ("growing", step / self.steps),
            (f"every {period} steps", step % period == first % period),
            (f"growing for {period} steps at a time", step % period / period),
            ("in random steps", self.random.random(self.steps) < 1 / period)]
        name, shape = self._pick(shapes)
        return name, shape.astype(float)

    def _disturb(self) -> None:
        region = self._pick([of for of in self.mesh * 3 + self.work + self.waits if of > 1 or not self.interval])
        step_ns = self.even.sum(2).mean()
        if self.random.random() < 0.2:
            rate = self._between(0.02, 2) / self.ranks
            size = self._between(0.3, 8) * step_ns
            hit = (self.random.random(self.even.shape[:2]) < rate) & (self.even[:, :, region] > 0)
            self.delays[:, :, region] += hit * size * self.random.uniform(0.7, 1.3, hit.shape)
            self.story.append(f"{hit.sum()} delays of {size / MS:.0f} ms in {self.names[region]}")
            return
        (who, over_ranks), (when, over_time) = self._shape_over_ranks(), self._shape_over_time()
        regions = self.mesh if self.random.random() < 0.2 else [region]
        base = self.even[:, :, regions]
        # Brief disturbances are larger, so that most matter.
        ns = self._between(0.1, 1.5) * step_ns / max(over_time.mean(), 0.02) ** 0.6
        factor = min(ns / max(base.sum(2).mean(), 1), 100)
        self.load[:, :, regions] += base * factor * (over_ranks * over_time[:, None])[:, :, None]
        where = self.names[region] if len(regions) == 1 else "all the solver's work"
        self.story.append(f"+{factor:.0%} in {where} on {who}, {when}")

    def _draw_noise(self, measured: Sequence[Array]) -> Array:
        shape = self.load.shape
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


def noise_in(timings: Array, waits: Sequence[int]) -> Array:
    """The largest work region of measured timings as factors by step and rank, without either's own level."""
    sums = timings.sum((0, 1))
    sums[list(waits)] = 0
    line = timings[:, :, sums.argmax()] + 1
    line = line / np.median(line, 1, keepdims=True)
    factors: Array = line / np.median(line, 0)
    return factors
