"""What the programs that are modelled on real ones share: their sizes, and the causes that any of them may have."""

from collections.abc import Callable, Sequence

import numpy as np
from program import MS, Array, Cause, Mask, Program

MOST_RANKS = 98_304
# Steps times ranks. Beyond this a run has fewer steps, so that a thousand runs take minutes.
USUAL_CELLS = 16_000
LEAST_STEPS = 64
STEPS_OF_LARGEST = 32
# Cutting a run into ticks takes a loop over its ranks.
MOST_RANKS_IN_TICKS = 600

Draw = Callable[[], Cause]


class Application(Program):
    """A subclass lays out the ranks and phases, and says which causes it may have. Up to four are planted at once."""

    budget_shares = (0.05, 0.7)
    links: list[int]  # The waits whose transfers cross the network between neighbours.

    def __init__(self, seed: int, measured: Sequence[Array] = (), ranks: int = 0) -> None:
        """It has about `ranks` ranks, if that is given."""
        super().__init__(seed)
        chance = self.random.random()
        drawn = self._between(512, 16_384) if chance < 0.04 else self._between(32, 384)
        self._lay_out(ranks or (MOST_RANKS if chance < 0.004 else int(drawn)))
        self._end_phases()
        self.step_ns = float(self.even.sum(2).mean())
        self._plant_causes()
        self._end_causes(measured)
        if self.ranks > MOST_RANKS_IN_TICKS and "ticks" in self.tracings:
            self.tracings = {"replay": .35, "clock": .35, "budget": .2, "windows": .1}

    def _lay_out(self, ranks: int) -> None:
        raise NotImplementedError

    def _plant_causes(self) -> None:
        draws = self._draws()
        for _ in range(self._pick([0, 1, 2, 2, 3, 3, 4, 4])):
            draw = self._pick(draws)
            draws = [other for other in draws if other != draw]
            self._plant(draw())

    def _draws(self) -> list[Draw]:
        """One that is listed twice is twice as likely."""
        raise NotImplementedError

    def _set_size(self, ranks: int, host_ranks: int, what: str) -> None:
        self.ranks, self.host_ranks = ranks, host_ranks
        self.steps = max(min(int(self._between(100, 400)), USUAL_CELLS // ranks), LEAST_STEPS)
        if 2 * ranks > MOST_RANKS:
            self.steps = STEPS_OF_LARGEST
        self.solving = np.ones(self.steps, bool)
        self.hosts = np.arange(ranks) // host_ranks
        self.story.append(f"{what}: {self.steps} steps, {ranks} ranks, {host_ranks} a host")

    # The parts of a cause.

    def _members(self, region: int) -> Mask:
        return np.asarray(self.shares[:, region] > 0)

    def _some_rank(self, region: int) -> int:
        return int(self.random.choice(np.flatnonzero(self._members(region))))

    def _some_host(self, region: int) -> Mask:
        return np.asarray(self.hosts == self.hosts[self._some_rank(region)])

    def _added(self, regions: list[int], shape: Array, share: float) -> tuple[float, Array]:
        """A factor on the regions, and the time that it adds: `share` of a step where `shape` is 1."""
        base = self.even[:, :, regions]
        factor = share * self.step_ns / base[:, shape.max(0) > 0].sum(2).mean()
        return factor, base * factor * shape[:, :, None]

    def _during(self, always: bool = False) -> Mask:
        """All steps, those from some step on, or a spell."""
        step = np.arange(self.steps)
        first, length = (int(self.random.uniform(0.15, 0.5) * self.steps) for _ in range(2))
        first, end = self._pick([(0, self.steps)] * 3 + [(first, self.steps), (first, first + length)] * (not always))
        return np.asarray((step >= first) & (step < end))

    def _on_ranks(self, kind: str, regions: list[int], ranks: Mask, share: float, always: bool = False) -> Cause:
        """A cause that adds `share` of a step to the same ranks, or more if it does not last."""
        during = self._during(always)
        factor, extra = self._added(regions, np.outer(during, ranks), share / np.sqrt(during.mean()))
        return Cause(kind, f"{kind}: +{factor:.0%} in {self._where(regions)} on {ranks.sum()} from rank "
                     f"{ranks.argmax()}, {during.sum()} steps from {during.argmax()}", regions, extra)

    def _where(self, regions: list[int]) -> str:
        return "+".join(self.names[region] for region in regions)

    def _work_of(self, rank: int) -> list[int]:
        return [region for region in self.work if self.shares[rank, region] > 0]

    # Causes.

    def _slow_host(self) -> Cause:
        ranks = self._some_host(self._pick(self.mesh))
        return self._on_ranks("slow host", self._work_of(int(ranks.argmax())), ranks, self._between(0.08, 0.5))

    def _bad_link(self) -> Cause:
        """One host's messages are slow. In half of the draws, the ranks at their other ends get them late too."""
        wait = self._pick(self.links)
        ranks = self._some_host(wait)
        ends = next(phase.coupling for phase in self.phases if phase.wait == wait)(ranks * 1.0, 0) > 0
        # If those are all ranks, no trace could tell the link from a slow network.
        if self.random.random() < 0.5 or ends[self._members(wait)].all():
            return self._on_ranks("bad link", [wait], ranks, self._between(0.08, 0.5))
        cause = self._on_ranks("bad link, both ends", [wait], ends, self._between(0.08, 0.5))
        cause.source = ranks
        return cause

    def _daemon(self) -> Cause:
        """On all hosts or on some, a daemon wakes every few steps and takes one rank's core, or all of the host's."""
        hosts, step = self.hosts[-1] + 1, np.arange(self.steps)[:, None]
        period, size = int(self._between(4, min(60, self.steps / 3))), self._between(0.1, 0.6) * self.step_ns
        wakes = (step + self.random.integers(period, size=hosts)) % period == 0
        if at_random := self.random.random() < 0.3:
            wakes = self.random.random(wakes.shape) < 1 / period
        # It strikes in one region, as a garbage collector does, or wherever the rank happens to be.
        regions = self._pick([[self._pick(self.mesh)], self.work])
        runs_it = self.random.random(hosts) < self._pick([1, 1, self._between(0.05, 0.5)])
        runs_it[self.hosts[self._some_rank(regions[0])]] = True
        core = np.arange(self.ranks) % self.host_ranks
        whom, taken = self._pick([("the first rank", core == 0), ("all ranks", core >= 0), (
            "any rank", core == self.random.integers(self.host_ranks, size=wakes.shape)[:, self.hosts])])
        hit = (wakes & runs_it)[:, self.hosts] & taken
        ends = self.even[:, :, regions].cumsum(2)
        moment = ends[:, :, -1:] * self.random.random(wakes.shape)[:, self.hosts, None]
        struck = np.diff(ends > moment, axis=2, prepend=False)
        extra = struck * (hit * size * self.random.uniform(0.8, 1.2, hit.shape))[:, :, None]
        return Cause("daemon", f"daemon: {size / MS:.0f} ms in {self._where(regions)} on {whom} of {runs_it.sum()} "
                     f"hosts, every {period} steps{' at random' * at_random}", regions, extra, is_delay=True)
