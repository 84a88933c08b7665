"""Draws simulations on a mesh: a solver with halos, a climate model with day and night, and coupled components."""

from collections.abc import Sequence

import numpy as np
from application import Application, Draw
from program import MS, WORK_NAMES, Array, Cause, Coupling, barrier, neighbours_on, places_on

ROW_UNIT = 8  # A row of the grid has a multiple of this many ranks, so that small hosts lie inside one component.


def grid_of(ranks: float) -> list[int]:
    """Rows and columns, for at most that many ranks unless they are very few."""
    columns = ROW_UNIT * max(round(np.sqrt(1.5 * ranks) / ROW_UNIT), 1)
    return [max(int(ranks // columns), 2), columns]


def among(ranks: range, coupling: Coupling) -> Coupling:
    """The other ranks pass by."""
    def couple(ready: Array, step: int) -> Array:
        leave = ready.copy()
        leave[ranks.start:ranks.stop] = coupling(ready[ranks.start:ranks.stop], step)
        return leave
    return couple


class Solver(Application):
    """Each step has one or two halo exchanges and then a reduction, which some solvers need only every few steps."""

    def _lay_out(self, ranks: int) -> None:
        self.grids = {"all": grid_of(ranks)}
        ranks = int(np.prod(self.grids["all"]))
        sizes = [size for size in (4, 8, 8, 16, 32) if 6 * size <= ranks]
        self._set_size(ranks, self._pick(sizes), f"{type(self).__name__.lower()} on {self.grids['all']}")
        self.mesh, self.links = [], []
        self._add_solver("all", "", self._between(20, 400) * MS)

    def _add_solver(self, group: str, prefix: str, work_ns: float) -> None:
        ranks, step = self.groups[group], np.arange(self.steps)
        members = np.isin(np.arange(self.ranks), ranks)
        near = self._neighbours(group)
        names = [prefix + str(name) for name in self.random.permutation(WORK_NAMES)]
        waits = [*self._pick([["halo"], ["halo"], ["halo", "second_halo"]]), "allreduce"]
        works = [{names.pop(): self._between(1, 6) for _ in range(self._pick([1, 1, 2]))} for _ in waits]
        unit = work_ns / sum(sum(work.values()) for work in works)
        every = self._steps_between_reductions()
        for wait, work in zip(waits, works):
            def couple(ready: Array, at: int, reduces: bool = wait == "allreduce") -> Array:
                return barrier(ready, at) if reduces and (at + 1) % every == 0 else np.asarray(ready[near].max(0))
            self._add_phase({name: unit * size for name, size in work.items()}, prefix + wait, among(ranks, couple),
                            step >= 0, members)
            self.mesh += self.phases[-1].work
            self.links += [self.waits[-1]] * (wait != "allreduce")
            self.story.append(f"{'+'.join(work)} then {prefix}{wait}")
        if every > 1:
            self.story[-1] += f", which is among neighbours but for one step in {every}"

    def _neighbours(self, group: str) -> Array:
        return neighbours_on(self.grids[group], self._pick(["wrap", "clip"]))

    def _steps_between_reductions(self) -> int:
        return self._pick([1, 1, 1, int(self._between(2, 12))])

    def _draws(self) -> list[Draw]:
        return [self._slow_host, self._bad_link, self._bad_link, self._daemon, self._overload, self._front]

    def _positions(self, region: int) -> Array:
        """By axis and rank, from 0 to 1 on the grid of the component that runs the region."""
        group, ranks = next(item for item in self.groups.items() if self._members(region)[item[1].start])
        positions = np.zeros((2, self.ranks))
        positions[:, ranks] = (places_on(self.grids[group]) + 0.5) / np.array(self.grids[group])[:, None]
        return positions

    def _overload(self) -> Cause:
        """A patch of the grid, or scattered ranks, have more to do in one region."""
        region = self._pick(self.mesh)
        positions, centre = self._positions(region), self._some_rank(region)
        patch = (np.abs(positions - positions[:, [centre]]) <= self._between(0.02, 0.2)).all(0)
        scattered = (self.random.random(self.ranks) < self._between(0.003, 0.1)) | (np.arange(self.ranks) == centre)
        ranks = self._pick([patch, scattered]) & self._members(region)
        return self._on_ranks("overload", [region], ranks, self._between(0.08, 0.5))

    def _front(self) -> Cause:
        region, width, crossings = self._pick(self.mesh), self._between(0.06, 0.15), self._between(0.5, 2)
        middle = self.random.random() + crossings * np.arange(self.steps)[:, None] / self.steps
        away = (self._positions(region)[1] - middle + 0.5) % 1 - 0.5
        shape = np.exp(-(away / width) ** 2) * self._members(region)
        factor, extra = self._added([region], shape, self._between(0.08, 0.5))
        return Cause("front", f"front: +{factor:.0%} in {self.names[region]}, {width:.2f} wide, crossing "
                     f"{crossings:.1f} times", [region], extra)


class Climate(Solver):
    """Radiation costs more by day. Rows are latitudes, and the sun moves along them."""

    def _lay_out(self, ranks: int) -> None:
        super()._lay_out(ranks)
        self._add_radiation("all")

    def _add_radiation(self, group: str) -> None:
        """It joins the last phase that was added."""
        every = self._pick([1, 1, 1, 2, 4])
        members = np.isin(np.arange(self.ranks), self.groups[group])
        self.radiation = len(self.names)
        self.names.append("radiation")
        ns = self._columns[self.phases[-1].work[0]].max() * self._between(0.3, 1)
        self._columns.append(np.outer(np.arange(self.steps) % every == 0, ns * members))
        self.phases[-1].work.append(self.radiation)
        self.mesh.append(self.radiation)
        self.story.append(f"radiation before {self.names[self.phases[-1].wait]}, every {every}")

    def _draws(self) -> list[Draw]:
        return [*super()._draws(), *[self._daylight] * 4]

    def _daylight(self) -> Cause:
        rows, columns = self._positions(self.radiation)
        day, season = self._between(24, 1.5 * self.steps), self.random.uniform(-0.41, 0.41)
        hour = 2 * np.pi * (columns + np.arange(self.steps)[:, None] / day + self.random.random())
        latitude = np.pi * (rows - 0.5)
        sun = np.sin(latitude) * np.sin(season) + np.cos(latitude) * np.cos(season) * np.cos(hour)
        twilight = self._pick([0.02, 0.2, 1])
        shape = np.clip(sun / twilight, 0, 1) * self._members(self.radiation)
        factor, extra = self._added([self.radiation], shape, self._between(0.1, 0.6))
        return Cause("daylight", f"daylight: +{factor:.0%} in radiation, a day of {day:.0f} steps, twilight {twilight}",
                     [self.radiation], extra)


class Coupled(Climate):
    """Components run side by side on ranks of their own, and all meet in the coupler every few steps."""

    def _lay_out(self, ranks: int) -> None:
        names = self._pick([["ocn", "atm"], ["ocn", "lnd", "atm"]])
        sizes = self.random.uniform(1, 3, len(names))
        self.grids = {name: grid_of(ranks * size / sizes.sum()) for name, size in zip(names, sizes)}
        ends = np.cumsum([0, *map(np.prod, self.grids.values())]).tolist()
        self.groups = {name: range(first, end) for name, first, end in zip(names, ends, ends[1:])}
        self._set_size(ends[-1], self._pick([4, ROW_UNIT]), f"coupled {self.grids}")
        self.mesh, self.links = [], []
        work_ns = self._between(20, 400) * MS
        for name in names:
            self._add_solver(name, name + "_", work_ns)
        self._add_radiation("atm")
        # The layout was tuned, so that without a cause the components keep pace.
        totals = sum(self._columns[region].mean(0) for region in self.mesh)
        for region in self.mesh:
            self._columns[region] *= work_ns / totals
        every = self._pick([1, 1, 4, 8])
        self._add_phase({}, "coupler", barrier, (np.arange(self.steps) + 1) % every == 0)
        self.story.append(f"coupler every {every}")

    def _draws(self) -> list[Draw]:
        return [*Solver._draws(self), self._daylight, *[self._slow_component] * 3]

    def _slow_component(self) -> Cause:
        ranks = self._pick(list(self.groups.values()))
        return self._on_ranks("slow component", self._work_of(ranks.start), np.isin(np.arange(self.ranks), ranks),
                              self._between(0.1, 0.6))

    def balanced(self, values: Array) -> Array:
        """Ranks move between the components too, until these have the same work."""
        values = super().balanced(values)
        totals = values[:, :, self.work].sum((0, 2))
        values[:, :, self.work] *= (totals.mean() / totals)[:, None]
        return values

    def dealt(self, load: Array, weights: Array) -> Array:
        """Each component has a partitioner of its own."""
        parts: Sequence[range] = list(self.groups.values())
        return np.concatenate([Solver.dealt(self, load[:, ranks], weights[ranks]) for ranks in parts], 1)
