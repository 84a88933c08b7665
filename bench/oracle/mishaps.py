"""Draws solvers to which something happens: a stop, a death or a hang. Some have irregular neighbours, ranks without
work, or causes that follow one another."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from program import MS, Array, Cause, Coupling, Ending, Mask, Phase, Run
from simulations import Solver

# By a seed's remainder. "none" has an odd shape instead.
MISHAPS = ("stop", "stop of the job", "hang", "death that ends the job", "death and hang", "outlived death", "none")
SHAPES = ("irregular neighbours", "empty ranks", "causes in turn")
FOREVER = 1e16


class Unlucky(Solver):
    tracings = {"clock": .55, "ticks": .3, "windows": .15}

    def __init__(self, seed: int, measured: Sequence[Array] = (), ranks: int = 0) -> None:
        self.mishap = MISHAPS[seed % len(MISHAPS)]
        self.shape = SHAPES[seed // len(MISHAPS) % len(SHAPES)] if self.mishap == "none" else ""
        self.has_last_step = "hang" in self.mishap or "ends" in self.mishap
        self.spells: list[Mask] = []
        super().__init__(seed, measured, ranks or int(np.random.default_rng([seed, 1]).choice([32, 48, 96, 192])))

    def _neighbours(self, group: str) -> Array:
        if self.shape != "irregular neighbours":
            return super()._neighbours(group)
        # Each part of an unstructured mesh touches those that lie nearest. A column is filled up with its own rank.
        places = self.random.random((self.ranks, 2))
        nearest = np.argsort(np.linalg.norm(places - places[:, None], axis=2), 1).argsort(1)
        touches = nearest <= self.random.integers(2, 7, (self.ranks, 1))
        rank = np.arange(self.ranks)
        return np.where(touches | touches.T, rank[:, None], rank)

    def _steps_between_reductions(self) -> int:
        """No rank may complete a step after the one in which another is stuck."""
        return 1 if self.has_last_step else super()._steps_between_reductions()

    def _lay_out(self, ranks: int) -> None:
        super()._lay_out(ranks)
        self.story.append(self.shape or self.mishap)

    def _during(self, always: bool = False) -> Mask:
        return self.spells.pop() if self.spells else super()._during(always)

    def _plant_causes(self) -> None:
        if self.shape == "causes in turn":
            parts = self._pick([2, 3, 4])
            self.spells = [np.arange(self.steps) * parts // self.steps == part for part in range(parts)]
            while self.spells:
                self._plant(self._pick([self._slow_host, self._overload, self._bad_link])())
            return
        super()._plant_causes()
        if self.shape == "empty ranks":
            self._empty(np.arange(self.ranks) >= self.ranks - int(self._between(1, self.ranks / 4)))
        if self.mishap == "none":
            return
        self.step = int(self.random.uniform(0.15, 0.85) * self.steps)
        self.region = self._pick(self.mesh)
        self.lasts = max(self._between(0.1, 4) * self.steps * self.step_ns, 8 * self.step_ns, 3000 * MS)
        one = np.arange(self.ranks) == self._some_rank(self.region)
        self.victims = self._pick([one, one, self._some_host(self.region)])
        if self.mishap == "stop of the job":
            self.victims, self.region = np.ones(self.ranks, bool), self.mesh[0]
        if self.mishap == "death that ends the job":
            self.lasts = self._between(50, 1000) * MS
        story = f"{self.mishap}: {self.victims.sum()} from rank {self.victims.argmax()} in {self.names[self.region]}"
        if self.mishap == "outlived death":
            self._die()
            self.story.append(f"{story}, in step {self.step}")
        elif self.has_last_step:
            self.story.append(f"{story}, {self.lasts / 1e9:.3g} s before the job is killed")
        else:
            extra = np.outer(np.arange(self.steps) == self.step, self.victims * self.lasts)[:, :, None]
            self.stop = Cause(self.mishap, f"{story}, for {self.lasts / 1e9:.3g} s in step {self.step}", [self.region],
                              extra, is_delay=True)
            self._plant(self.stop)

    def _draw_noise(self, measured: Sequence[Array]) -> Array:
        noise = super()._draw_noise(measured)
        if self.stop:
            noise[self.step, self.victims, self.region] = 1  # A stop is as long for all.
        return noise

    def _die(self) -> None:
        """Nobody waits for the dead. They keep an even load, so that dealing work out changes no other's share."""
        def without_the_dead(coupling: Coupling) -> Coupling:
            return lambda ready, step: coupling(ready * ~(self.victims & (step >= self.step)), step)

        self.phases = [replace(phase, coupling=without_the_dead(phase.coupling)) for phase in self.phases]
        self._spare(self.victims, self.step)

    def _empty(self, ranks: Mask) -> None:
        """They could take work, but the partitioner gave them none."""
        self._spare(ranks, 0)
        self.undealt[np.ix_(self.solving, ranks, np.array(self.mesh))] = 0

    def _spare(self, ranks: Mask, first_step: int) -> None:
        """They have none of the causes."""
        for cause in self.causes:
            cause.extra[first_step:, ranks] = 0
        self.causes = [cause for cause in self.causes if cause.extra.any()]
        self.undealt[first_step:, ranks] = self.even[first_step:, ranks]
        self.delays[first_step:, ranks] = 0

    def run(self, values: Array | None = None, phases: Sequence[Phase] = ()) -> Run:
        run = super().run(values, phases)
        if self.mishap == "outlived death":
            run.values[self.step:, self.victims] = 0
            run.ends[self.step:, self.victims] = run.ends[self.step - 1, self.victims]
        return run

    def ending(self, run: Run) -> Ending | None:
        if self.mishap == "outlived death":
            # The ranks of one host die in one moment, though they were not in step.
            ends = np.where(self.victims, run.ends[-1, self.victims].max(), run.ends[-1])
            return Ending(self.victims, ends, np.full(self.ranks, -1), 0 * ends, 0 * run.values[0], [],
                          self.victims, np.where(self.victims, self.step, self.steps), 0)
        return self._killed(run) if self.has_last_step else None

    def _killed(self, run: Run) -> Ending:
        """A further step is played, in which the victims never leave a region."""
        given, clock, order, clocks = run.given[-1], run.ends[-1], [], [run.ends[-1]]
        for phase in self.phases:
            for region in [*phase.work, phase.wait]:
                if region == self.region:
                    began = float((clock + given[:, region] / 2)[self.victims].max())
                clock = (phase.coupling(clock, 0) if region == phase.wait else clock) + given[:, region]
                clock = clock + FOREVER * self.victims * (region == self.region)
                order.append(region)
                clocks.append(clock)
        first = self.victims & ("death" in self.mishap)
        ends = np.where(first, began, max(began, run.wall) + self.lasts)
        pieces = np.diff(np.minimum(clocks, ends), axis=0)
        place = (np.array(clocks[1:]) < ends).sum(0)
        tail = np.zeros_like(given)
        tail[:, order] = pieces.T
        return Ending(np.ones(self.ranks, bool), ends, np.array(order)[place], pieces[place, np.arange(self.ranks)],
                      tail, list(zip(order, pieces)), self.victims, np.full(self.ranks, self.steps), self.lasts)
