"""Draws the training of a model on a pipeline of stages, with data and tensor groups.

Each replica passes a step's micro-batches forward through its stages and back, one forward and one backward in turn.
The ranks of a tensor group meet after each. The replicas then sum each stage's gradients, and all ranks meet once.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from application import Application, Draw
from program import MS, Array, Cause, Coupling, Phase, Run, Timeline, barrier

HOST_RANKS = 8
Turn = tuple[int, bool, int]  # A stage, whether it goes forward, and the micro-batch.
Pieces = list[list[tuple[int, Array]]]  # For each stage, the regions that it passes through and the time in each.


def schedule(stages: int, batches: int) -> Iterator[tuple[Turn, Turn | None]]:
    """Each turn and the one whose result it receives, in an order in which they can be played."""
    queues = []
    for stage in range(stages):
        ahead = stages - 1 - stage
        turns = [(stage, forward, batch) for batch in range(batches) for forward in (True, False)]
        queues.append(sorted(turns, key=lambda turn: turn[2] if turn[1] else turn[2] + ahead + 0.5))
    done: set[Turn] = set()
    while any(queues):
        for queue in filter(None, queues):
            stage, forward, batch = queue[0]
            sender = stage - 1 if forward else stage + 1
            needed = (sender, forward, batch) if 0 <= sender < stages else None
            if needed is None or needed in done:
                done.add(queue[0])
                yield queue.pop(0), needed


class Training(Application):
    def _lay_out(self, ranks: int) -> None:
        self.stages = stages = self._pick([size for size in (2, 4, 4, 8) if 8 * size <= ranks])
        tensor = self._pick([size for size in (2, 4, 8) if 2 * size * stages <= ranks])
        replicas = ranks // (stages * tensor)
        self.batches = stages * self._pick([1, 2, 4])
        numbers = np.arange(stages * replicas * tensor)
        # The ranks by stage, replica and place in the tensor group.
        order, self.layout = self._pick([("stage", numbers.reshape(stages, replicas, tensor)),
                                         ("replica", numbers.reshape(replicas, stages, tensor).swapaxes(0, 1))])
        self._set_size(len(numbers), HOST_RANKS, f"training with {stages} stages, {replicas} replicas, tensor groups "
                       f"of {tensor} and {self.batches} micro-batches, numbered by {order}")
        self.stage, self.replica, _ = np.unravel_index(np.argsort(self.layout, None), self.layout.shape)

        ns, always = self._between(50, 1000) * MS, self.solving
        forward = {"attention": ns * self.random.uniform(0.1, 0.2), "mlp": ns * self.random.uniform(0.1, 0.2)}
        head = self._pick([0, self.random.uniform(0.05, 0.25)])
        self._add_phase({"data_load": ns * self._between(0.005, 0.04)}, "pp_recv", self._beside, always)
        self._add_phase({**forward, **({"lm_head": 0.0} if head else {}), "backward": 2 * sum(forward.values())},
                        "tp_allreduce", self._along(2), always)
        self._add_phase({}, "dp_allreduce", self._along(1), always)
        self._add_phase({"optimizer": ns * self._between(0.02, 0.08)}, "norm_allreduce", barrier, always)
        self.mesh, self.links = self.phases[1].work, [self.phases[0].wait, self.phases[2].wait]
        for wait in self.waits[:3]:
            self._columns[wait][:] = ns * self._between(0.005, 0.08)
        if head:
            # The last stage has fewer layers, to make up for the model's head.
            last = self.stage == stages - 1
            for region in self.mesh:
                self._columns[region][:, last] *= 1 - head
            self._columns[self.names.index("lm_head")][:, last] = head * 3 * sum(forward.values())
            self.story.append(f"the head is {head:.0%} of the last stage")

    def _by_rank(self, laid_out: Array) -> Array:
        values = np.empty(self.ranks)
        values[self.layout] = laid_out
        return values

    def _along(self, axis: int) -> Coupling:
        return lambda ready, step: self._by_rank(ready[self.layout].max(axis, keepdims=True))

    def _beside(self, ready: Array, step: int) -> Array:
        padded = np.pad(ready[self.layout], ((1, 1), (0, 0), (0, 0)), "edge")
        return self._by_rank(np.maximum.reduce([padded[:-2], padded[1:-1], padded[2:]]))

    # Running. The phases say who waits for whom, and this says in which order.

    def run(self, values: Array | None = None, phases: Sequence[Phase] = ()) -> Run:
        return self._play(self.load * self.noise if values is None else values)

    def _play(self, given: Array, pieces: Pieces | None = None) -> Run:
        """Every step ends in a barrier, so all are played at once, each on a clock that starts at the last barrier."""
        passing, layers, gradients, update = self.phases
        # By stage and region, and then by step, replica and place in the tensor group.
        own = [np.ascontiguousarray(np.moveaxis(given[:, ranks], 3, 0)) for ranks in self.layout]
        waited = [np.zeros_like(of) for of in own]
        clocks = [np.concatenate([0 * of[update.wait, :1], of[update.wait, :-1]]) for of in own]

        def work(stage: int, regions: list[int], parts: int = 1) -> None:
            for region in regions:
                piece = own[stage][region] / parts
                clocks[stage] = clocks[stage] + piece
                if pieces:
                    pieces[stage].append((region, piece))

        def wait(stage: int, region: int, until: Array, parts: int = 1) -> None:
            piece = np.maximum(until - clocks[stage], 0) + own[stage][region] / parts
            waited[stage][region] += piece
            clocks[stage] = clocks[stage] + piece
            if pieces:
                pieces[stage].append((region, piece))

        stages = range(len(own))
        sent: dict[Turn, Array] = {}
        for stage in stages:
            work(stage, passing.work)
        for turn, needed in schedule(len(own), self.batches):
            stage, forward, _ = turn
            if needed:
                wait(stage, passing.wait, sent.pop(needed), self.batches * (1 if stage in (0, stages[-1]) else 2))
            work(stage, layers.work[:-1] if forward else layers.work[-1:], self.batches)
            wait(stage, layers.wait, clocks[stage].max(2, keepdims=True), 2 * self.batches)
            sent[turn] = clocks[stage]
        for stage in stages:
            wait(stage, gradients.wait, clocks[stage].max(1, keepdims=True))
            work(stage, update.work)
        last = np.max([clock.max((1, 2), keepdims=True) for clock in clocks], 0)
        run = Run(given.copy(), np.empty(given.shape[:2]), given)
        for stage, ranks in enumerate(self.layout):
            wait(stage, update.wait, last)
            run.ends[:, ranks] = clocks[stage] + last.cumsum(0) - last
            for region in self.waits:
                run.values[:, ranks, region] = waited[stage][region]
        return run

    def timelines(self, run: Run) -> Iterator[Timeline]:
        pieces: Pieces = [[] for _ in self.layout]
        self._play(run.given, pieces)
        for ranks, own in zip(self.layout, pieces):
            yield ranks.ravel(), [region for region, _ in own], [piece.reshape(self.steps, -1) for _, piece in own]

    def bubble(self) -> float:
        values = self.even.copy()
        values[:, :, self.waits] = 0
        return float(self.run(values).wall - values.sum((0, 2)).mean())

    # Causes.

    def _draws(self) -> list[Draw]:
        return [self._slow_host, self._slow_device, self._bad_link, self._daemon, self._slow_data,
                *[self._heavy_stage, self._sequence_lengths] * 2]

    def _slow_device(self) -> Cause:
        rank = self._some_rank(self.mesh[0])
        regions = [region for region in self._work_of(rank) if region not in self.phases[0].work]
        return self._on_ranks("slow device", regions, np.arange(self.ranks) == rank, self._between(0.15, 0.8))

    def _heavy_stage(self) -> Cause:
        """One stage has more layers than the others."""
        layers = [region for region in self.mesh if self.names[region] != "lm_head"]
        ranks = self.stage == self.random.integers(len(self.layout))
        return self._on_ranks("heavy stage", layers, ranks, self._between(0.1, 0.5), always=True)

    def _sequence_lengths(self) -> Cause:
        """Each replica has other samples in each step, which cost all of its ranks alike."""
        regions = self._pick([self.mesh[:1], self.mesh[:1], [self.mesh[0], self.mesh[-1]]])
        lengths = np.exp(self._between(0.2, 0.8) * self.random.normal(size=(self.steps, self.layout.shape[1])))
        lengths -= lengths.min()
        factor, extra = self._added(regions, lengths[:, self.replica] / lengths.max(1).mean(), self._between(0.1, 0.5))
        return Cause("sequence lengths", f"sequence lengths: +{factor:.0%} in {self._where(regions)} on each step's "
                     "slowest replica", regions, extra)

    def _slow_data(self) -> Cause:
        """Now and then a rank's next batch is not ready."""
        size = self._between(0.3, 3) * self.step_ns
        hit = self.random.random((self.steps, self.ranks)) < self._between(0.05, 0.5) / self.ranks
        extra = hit * size * self.random.uniform(0.7, 1.3, hit.shape)
        return Cause("slow data", f"slow data: {hit.sum()} delays of {size / MS:.0f} ms in data_load",
                     self.phases[0].work, extra[:, :, None], is_delay=True)
