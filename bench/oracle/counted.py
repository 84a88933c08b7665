"""Draws solvers that count their work, and in which one cause is more work and another is slower work."""

import numpy as np
from application import Draw
from program import Array, Cause, Mask
from simulations import Solver

BYTES = "bytes sent"  # As the MPI library calls it.


class Counted(Solver):
    """A region's time is a fixed part and a cost for each unit of one count, all times the rank's slowness."""

    tracings = {"replay": .85, "budget": .15}

    def _plant_causes(self) -> None:
        self._draw_counts()
        self.slowness = np.ones_like(self.even)
        self.undealt = self._load()
        self.troubled = np.zeros(self.ranks, bool)
        more: list[Draw] = [self._more_cells_on_a_host, self._refined_patch, self._heavy_halo]
        slower: list[Draw] = [self._slow_host, self._slow_host_with_less_work, self._slow_rank, self._bad_link]
        draws = [self._pick(more), self._pick(slower)]
        draws += [self._pick([draw for draw in more + slower if draw not in draws])] * self._pick([0, 0, 1])
        for draw in draws:
            self._plant(draw())
        self._add_irrelevant_count()
        self.counts = {name: np.rint(counts).astype(np.int64) for name, counts in self.counts.items()}

    def _draw_counts(self) -> None:
        """The partitions differ a little, and anew at each regrid."""
        self.count_of = {**dict.fromkeys(self.mesh, "cells"), **dict.fromkeys(self.links, BYTES)}
        if self.random.random() < 0.4:
            self.count_of[self._pick(self.mesh)] = "particles"
        self.fixed = self._pick([0, 0, self.random.uniform(0.05, 0.25)])
        spread, regrid = self._pick([0, self._between(0.005, 0.04)]), self._pick([self.steps, 10, 20, 40])
        self.usual = {name: round(self._between(2e3, 2e6)) for name in sorted(set(self.count_of.values()))}
        for name, usual in self.usual.items():
            factors = 1 + spread * self.random.uniform(-1, 1, (self.steps // regrid + 1, self.ranks))
            self.counts[name] = usual * factors[np.arange(self.steps) // regrid]
        self.story.append(f"counts {self.usual} within {spread:.1%}, anew every {regrid} steps; {self.fixed:.0%} is "
                          "fixed; " + ", ".join(f"{self.names[of]} by {name}" for of, name in self.count_of.items()))

    def _add_irrelevant_count(self) -> None:
        """No time depends on it."""
        shape = (self.steps, self.ranks)
        name, counts = self._pick([
            ("", None), ("iterations", self.random.integers(5, 50, (self.steps, 1)) * np.ones(shape)),
            ("flags", self.random.poisson(self._between(1, 1000), shape)),
            ("probes", self.random.integers(1, 100, self.ranks) * np.ones(shape)),
            ("coast_points", 100 * (1 + 4 * self._sound_host()) * np.ones(shape))])
        if name:
            self.counts[name] = np.asarray(counts)
            self.story.append(f"the count {name} costs nothing")

    def _load(self) -> Array:
        load = self.even * self.slowness
        for region, name in self.count_of.items():
            load[:, :, region] *= self.fixed + (1 - self.fixed) * self.counts[name] / self.usual[name]
        return np.asarray(load)

    def _sound_host(self) -> Mask:
        return np.asarray(self.hosts == self.random.choice(np.setdiff1d(self.hosts, self.hosts[self.troubled])))

    def _scale(self, kind: str, ranks: Mask, count: str, units: float, slowness: float = 1) -> Cause:
        """The ranks have `units` times the count, and take `slowness` times as long for each."""
        during = self._during()
        cells = np.outer(during, ranks)
        self.troubled |= ranks
        self.counts[count][cells] *= units
        for region in self.links if count == BYTES else self.work:
            self.slowness[cells, region] *= slowness
        extra = self._load() - self.undealt
        regions = [of for of, name in self.count_of.items() if name == count or slowness > 1 and BYTES not in (
            name, count)]
        story = (f"{kind}: {units:.2f} times the {count} at {slowness:.2f} times the cost on {ranks.sum()} from rank "
                 f"{ranks.argmax()}, {during.sum()} steps from {during.argmax()}")
        return Cause(kind, story, regions, extra[:, :, regions], nature="slower" if slowness > 1 else "more_work",
                     source=ranks)

    def _more_cells_on_a_host(self) -> Cause:
        return self._scale("more cells on a host", self._sound_host(), "cells", self._between(1.2, 2))

    def _refined_patch(self) -> Cause:
        positions, centre = self._positions(self.mesh[0]), int(self._sound_host().argmax())
        ranks = (np.abs(positions - positions[:, [centre]]) <= self._between(0.02, 0.15)).all(0) & ~self.troubled
        return self._scale("refined patch", ranks, self.count_of[self._pick(self.mesh)], self._between(1.3, 3))

    def _link_factor(self) -> float:
        return float(1 + self._between(0.15, 0.6) * self.step_ns / self.even[0, 0, self.links].sum())

    def _heavy_halo(self) -> Cause:
        return self._scale("heavy halo", self._sound_host(), BYTES, self._link_factor())

    def _bad_link(self) -> Cause:
        return self._scale("bad link", self._sound_host(), BYTES, 1, self._link_factor())

    def _slow_host(self) -> Cause:
        return self._scale("slow host", self._sound_host(), "cells", 1, self._between(1.15, 2))

    def _slow_rank(self) -> Cause:
        ranks = np.arange(self.ranks) == self.random.choice(np.flatnonzero(self._sound_host()))
        return self._scale("slow rank", ranks, "cells", 1, self._between(1.2, 2.5))

    def _slow_host_with_less_work(self) -> Cause:
        """A balancer that goes by times has made up for half of the slowness, or for all of it."""
        slowness = self._between(1.3, 2.5)
        return self._scale("slow host with less work", self._sound_host(), "cells", slowness ** -self._pick([0.5, 1]),
                           slowness)

    def _lay_out(self, ranks: int) -> None:
        super()._lay_out(ranks)
        work_ns = sum(self._columns[region][0, 0] for region in self.mesh)
        for wait in self.links:
            self._columns[wait][:] = work_ns * self._between(0.02, 0.12)
