"""Draws programs of no particular field: any phases, and causes that are any shape over the ranks times any over time.

Tests pin seeds of these, so no change here may alter what a seed draws.
"""

from collections.abc import Sequence

import numpy as np
from program import MS, WORK_NAMES, Array, Cause, Coupling, Program, barrier, neighbours_on, places_on


class FreeForm(Program):
    def __init__(self, seed: int, measured: Sequence[Array] = (), long: bool = False) -> None:
        """A `long` one has few ranks, and so many steps that the report decodes only some."""
        super().__init__(seed)
        self.steps = int(self._between(100, 600))
        self.grid = [int(self._between(*sides)) for sides in self._pick([[(8, 256)], [(3, 24)] * 2, [(2, 8)] * 3])]
        self.long = long
        if long:
            self.steps, self.grid = int(self._between(66_000, 72_000)), [int(self._between(4, 17))]
        self.ranks = int(np.prod(self.grid))
        self.host_ranks = self._pick([0] + [n for n in (4, 8, 16, 32, 64) if 3 * n <= self.ranks] * 2)
        self.places = places_on(self.grid)
        self.story.append(f"{self.steps} steps, grid {self.grid}, {self.host_ranks} ranks a host")

        self._draw_phases()
        self._end_phases()
        self.mesh = [region for region in self.work if self.names[region] in WORK_NAMES]
        for _ in range(self._pick([0, 1, 1, 1, 1, 2, 2, 3])):
            self._disturb()
        self._end_causes(measured)

    def _draw_phases(self) -> None:
        step = np.arange(self.steps)
        start = self._pick([0, 0, 0, int(self._between(1, self.steps / 6))])
        end = self.steps - self._pick([0, 0, 0, int(self._between(1, self.steps / 12))])
        solving = (step >= start) & (step < end)
        self.solving = solving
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
            return barrier
        if kind == "members":
            size = int(np.prod(self.grid[1:])) if len(self.grid) > 1 else max(self.ranks // 4, 2)
            firsts, member = np.arange(0, self.ranks, size), np.arange(self.ranks) // size
            return lambda ready, step: np.maximum.reduceat(ready, firsts)[member]
        near = neighbours_on(self.grid, self._pick(["wrap", "clip"]))
        period = int(self._between(3, 40)) if kind == "sometimes" else self.steps + 1
        return lambda ready, step: ready[near].max(0) if (step + 1) % period else barrier(ready, step)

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
        in_wait = " in a wait" if region in self.waits else ""
        step_ns = self.even.sum(2).mean()
        if self.random.random() < 0.2:
            rate = self._between(0.02, 2) / self.ranks
            size = self._between(0.3, 8) * step_ns
            hit = (self.random.random(self.even.shape[:2]) < rate) & (self.even[:, :, region] > 0)
            extra = hit * size * self.random.uniform(0.7, 1.3, hit.shape)
            story = f"{hit.sum()} delays of {size / MS:.0f} ms in {self.names[region]}"
            self._plant(Cause("delays" + in_wait, story, [region], extra[:, :, None], is_delay=True))
            return
        (who, over_ranks), (when, over_time) = self._shape_over_ranks(), self._shape_over_time()
        regions = self.mesh if self.random.random() < 0.2 else [region]
        base = self.even[:, :, regions]
        # Brief disturbances are larger, so that most matter.
        ns = self._between(0.1, 1.5) * step_ns / max(over_time.mean(), 0.02) ** 0.6
        factor = min(ns / max(base.sum(2).mean(), 1), 100)
        extra = base * factor * (over_ranks * over_time[:, None])[:, :, None]
        where = self.names[region] if len(regions) == 1 else "all the solver's work"
        kind = ("a field" if who.startswith("a ") else "a set of ranks") + (in_wait if regions == [region] else "")
        self._plant(Cause(kind, f"+{factor:.0%} in {where} on {who}, {when}", regions, extra))
