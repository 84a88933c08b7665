"""Draws programs with as many regions as real ones have, and one whose particles pile up between regrids."""

import numpy as np
from application import Draw
from program import MS, Cause, barrier
from simulations import Climate, Solver

# Steps times ranks times regions. A program with many regions has fewer ranks, so that a run takes seconds.
MOST_VALUES = 4_000_000


class ManyRegions(Solver):
    """Half of each step is spread over many small routines, in which no cause is planted."""

    routines = (100, 200)  # The fewest and the most.

    def _lay_out(self, ranks: int) -> None:
        count = int(self._between(*self.routines))
        super()._lay_out(min(ranks, MOST_VALUES // 64 // count))
        sizes = self.random.lognormal(0, 1, count)
        sizes *= sum(self._columns[region].mean() for region in self.mesh) / sizes.sum()
        self.small = list(range(len(self.names), len(self.names) + count))
        for region, ns in zip(self.small, sizes):
            self.names.append(f"routine_{region}")
            self._columns.append(np.full((self.steps, self.ranks), ns))
            self._pick(self.phases).work.append(region)
        self.story.append(f"{count} small routines")

    def _plant_causes(self) -> None:
        super()._plant_causes()
        self.mesh += self.small


class WideClimate(ManyRegions, Climate):
    """A narrow band of daylight passes over the ranks in every run, and costs some percent."""

    routines = (600, 800)

    def _plant_causes(self) -> None:
        self._plant(self._band_of_daylight())
        super()._plant_causes()

    def _draws(self) -> list[Draw]:
        return [self._slow_host, self._bad_link, self._daemon, self._overload]

    def _band_of_daylight(self) -> Cause:
        day, width = self._between(24, 1.5 * self.steps), self._between(0.25, 0.5)
        hour = self._positions(self.radiation)[1] + np.arange(self.steps)[:, None] / day + self.random.random()
        factor, extra = self._added([self.radiation], 1.0 * (hour % 1 < width), self._between(0.06, 0.2))
        return Cause("daylight", f"daylight: +{factor:.0%} in radiation, {width:.2f} wide, a day of {day:.0f} steps",
                     [self.radiation], extra)


class Particles(Solver):
    """Particles pile onto a few ranks. Each regrid deals them out, and they then pile onto others."""

    def _lay_out(self, ranks: int) -> None:
        super()._lay_out(ranks)
        self.period = max(self.steps // int(self._between(3, 13)), 5)
        self._add_phase({"regrid": self._between(5, 50) * MS}, "regrid_wait", barrier,
                        np.arange(self.steps) % self.period == self.period - 1)

    def _plant_causes(self) -> None:
        self._plant(self._piles())
        super()._plant_causes()

    def _draws(self) -> list[Draw]:
        return [self._slow_host, self._bad_link, self._daemon, self._overload]

    def _piles(self) -> Cause:
        region, count, step = self._pick(self.mesh), int(self._between(1, self.ranks / 12)), np.arange(self.steps)
        side_by_side, grows = self.random.random(2) < 0.5
        piles = np.zeros((self.steps // self.period + 1, self.ranks))
        for pile in piles:
            ranks = self.random.permutation(self.ranks)[:count]
            pile[(ranks[0] + np.arange(count)) % self.ranks if side_by_side else ranks] = self.random.uniform(0.6, 1)
        height = (step % self.period + 1) / self.period if grows else np.ones(self.steps)
        factor, extra = self._added([region], piles[step // self.period] * height[:, None], self._between(0.2, 1.5))
        return Cause("piles", f"piles: +{factor:.0%} in {self.names[region]} on {count} ranks that change every "
                     f"{self.period} steps{', side by side' * int(side_by_side)}{', growing' * int(grows)}", [region],
                     extra)
