"""Seeded runs through the real recorder and cluster, with their true values.

They have ranks that finish early, groups, gaps, more regions than a block holds, ticks,
and budgets on every rung. As a program, this plays one of them under `laggard run`.
"""

import ctypes
import sys
import time

import numpy as np

SHARED_REGIONS = ["flow", "ice", "chemistry", "halo"]  # The last is a wait.
STEPS = 256


class Run:
    def __init__(self, seed):
        random = np.random.default_rng(seed)
        self.seed = seed
        self.folds, self.has_groups, self.in_ticks = seed % 4 == 1, seed % 3 == 2, seed % 6 == 4
        self.ranks = 8 if self.folds else int(random.choice([9, 48, 96]))
        own = 36 * self.folds  # Regions that each rank has to itself.
        self.names = SHARED_REGIONS + [f"own{i}" for i in range(own * self.ranks)]
        self.ns = np.zeros((STEPS, self.ranks, len(self.names)), np.int64)
        load = random.uniform(0.5, 1, (self.ranks, 1)) * [4e7, 1e7, 1e6, 5e6]
        self.ns[:, :, :4] = load * random.lognormal(0, 0.15, (STEPS, self.ranks, 4))
        self.ns[random.integers(STEPS, size=8), random.integers(self.ranks, size=8), 0] *= 4
        for rank in range(self.ranks * self.folds):
            sizes = np.repeat(random.uniform(1e5, 3e6, (4, own)), STEPS // 4, axis=0)
            self.ns[:, rank, 4 + own * rank:4 + own * (rank + 1)] = sizes
        self.ends = np.full(self.ranks, STEPS)
        for _ in range(2 * (seed % 2 == 0 or self.folds)):
            self.ends[random.choice(range(1, self.ranks), self.ranks // 5, replace=False)] = random.integers(70, 200)
        self.ns[np.arange(STEPS)[:, None] >= self.ends] = 0
        self.gaps = range(gap := int(random.integers(10, 60)), gap + 3 * (seed % 5 < 3 and not self.in_ticks))
        # In bytes for each value, from full detail down to one window for many steps.
        share = [10, 0.3, 0.15, 0.08, 0.03, 0.008, 0][seed % 7]
        self.budget = int(5000 + 4000 * self.folds + share * np.count_nonzero(self.ns) + 20_000 * (share > 0.1))

    def group_of(self, rank):
        return ["ocean", "land"][rank % 3 == 2] if self.has_groups else None

    def record(self, laggard, name="t.lag"):
        laggard("run", "--no-mpi", "--out", name, "--budget", self.budget, "--expected-steps", STEPS, "--",
                sys.executable, "-B", __file__, laggard.path.with_name("liblaggard.so"), self.seed)
        return laggard.folder / name


class Options(ctypes.Structure):
    _fields_ = [("folder", ctypes.c_char_p), ("rank", ctypes.c_int32), ("size", ctypes.c_int32),
                ("ring_bytes", ctypes.c_uint64), ("rest", ctypes.c_uint32 * 3), ("patient", ctypes.c_uint32)]


def play(run, library):
    recorders, columns = [ctypes.c_void_p() for _ in range(run.ranks)], []
    for rank, recorder in enumerate(recorders):
        options = Options(rank=rank, size=run.ranks, patient=not run.in_ticks)
        assert library.laggard_recorder_open(ctypes.byref(options), ctypes.byref(recorder)) == 0
        library.laggard_recorder_set(recorder, b"windows", b"clock" if run.in_ticks else b"steps")
        if run.has_groups:
            library.laggard_recorder_set(recorder, b"group", run.group_of(rank).encode())
        columns.append(np.flatnonzero(run.ns[0, rank]))
        for column in columns[rank]:
            assert library.laggard_recorder_region(recorder, run.names[column].encode(), int(column == 3)) >= 0
    for step in range(STEPS):
        time.sleep(0.01 * run.in_ticks)
        for rank in np.flatnonzero(run.ends > step):
            recorder, row = recorders[rank], np.ascontiguousarray(run.ns[step, rank, columns[rank]])
            while not library.laggard_recorder_has_room(recorder):
                time.sleep(0.005)
            if step in run.gaps:
                library.laggard_recorder_skip(recorder)
            else:
                library.laggard_recorder_row(recorder, row.ctypes.data_as(ctypes.c_void_p), ctypes.c_size_t(len(row)))
            if step + 1 == run.ends[rank]:
                library.laggard_recorder_close(recorder)


if __name__ == "__main__":
    play(Run(int(sys.argv[2])), ctypes.CDLL(sys.argv[1]))
