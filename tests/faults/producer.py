"""One host's application: records seeded values through the C interface, at a pace that never waits.

It writes each step to its recording before it gives it to the recorder. check_values.py reads that file. The
driver sends `finish STEP`, `hold STEP` (stall before that step), `hold -1` (go on) or `crowd STEP` (from that step,
enter many regions that no other host has) on standard input. `split STEP` stalls half of the ranks in that step,
until `split -1`.
"""

import ctypes
import json
import resource
import select
import sys
import time

import numpy as np

REGIONS = ["solve", "mix", "halo", "ties", "idle", "late"]
WAIT_REGIONS = ["halo"]
LATE_STEP = 90
LARGEST_NS = 4_000_000_000
FIRST_LABEL = 7000
CROWD = 514


class Options(ctypes.Structure):
    _fields_ = [("folder", ctypes.c_char_p), ("rank", ctypes.c_int32), ("size", ctypes.c_int32),
                ("ring_bytes", ctypes.c_uint64), ("sum_steps", ctypes.c_uint32), ("max_regions", ctypes.c_uint32),
                ("name_bytes", ctypes.c_uint32), ("patient", ctypes.c_uint32)]


def grid(seed, step, ranks):
    """A step's values. No two steps or ranks are alike, so a row in the wrong place changes an exact sum."""
    draw = np.random.default_rng([seed, step])
    solve = 2e7 * (1 + 0.3 * np.sin(np.arange(ranks) / 9 + step // 20)) * draw.normal(1, 0.03, ranks)
    solve[draw.integers(ranks)] *= draw.choice([1, 3])
    columns = [solve, draw.uniform(0, 4e5, ranks), solve.max() - solve, 1000 * draw.integers(3, size=ranks),
               np.zeros(ranks), draw.uniform(1e6, 2e6, ranks) * (step >= LATE_STEP)]
    return np.stack(columns, axis=1).astype(np.int64)


def pages_moved():
    """Rises while the kernel compacts memory. Any code that touches a page on the move sleeps until it has arrived."""
    with open("/proc/vmstat") as counts:
        return sum(int(line.split()[1]) for line in counts if line.startswith(("compact_isolated", "pgmigrate_")))


class Rank:
    def __init__(self, library, plan, rank):
        self._library, self.rank, self._handle, self._columns = library, rank, ctypes.c_void_p(), []
        ring_bytes = library.laggard_ring_bytes(plan["ring_rows"], len(REGIONS), ctypes.c_int64(LARGEST_NS))
        options = Options(plan["rings"].encode() or None, rank, plan["size"], ring_bytes,
                          max_regions=len(REGIONS) + CROWD)
        assert library.laggard_recorder_open(ctypes.byref(options), ctypes.byref(self._handle)) == 0
        library.laggard_recorder_label(self._handle, ctypes.c_int64(FIRST_LABEL))
        # Each rank names its regions in an order of its own.
        for column in np.roll(range(len(REGIONS) - 1), rank):
            self.name(column)

    def name(self, column):
        name = REGIONS[column]
        assert self._library.laggard_recorder_region(self._handle, name.encode(), int(name in WAIT_REGIONS)) >= 0
        self._columns.append(column)

    def crowd(self):
        for number in range(CROWD):
            assert self._library.laggard_recorder_region(self._handle, f"{self.rank}.{number}".encode(), 0) >= 0
            self._columns.append(REGIONS.index("mix"))

    def has_room(self):
        return self._library.laggard_recorder_has_room(self._handle)

    def record(self, values, moved_before):
        """Returns whether the call went to sleep, other than in a fault on a page that the kernel was moving."""
        row = (ctypes.c_int64 * len(self._columns))(*values[self._columns])
        before = resource.getrusage(resource.RUSAGE_THREAD)
        result = self._library.laggard_recorder_row(self._handle, row, ctypes.c_size_t(len(row)))
        after = resource.getrusage(resource.RUSAGE_THREAD)
        assert result == 0, result
        sleeps = after.ru_nvcsw - before.ru_nvcsw
        in_minor_faults = sleeps <= after.ru_minflt - before.ru_minflt and after.ru_majflt == before.ru_majflt
        if sleeps > 0 and in_minor_faults and pages_moved() != moved_before:
            print(f"rank {self.rank} slept in a fault while the kernel moved pages", file=sys.stderr, flush=True)
            return False
        return sleeps > 0

    def close(self):
        self._library.laggard_recorder_close(self._handle)


def take_order(orders):
    order, number = sys.stdin.buffer.raw.readline().decode().split()
    orders[order] = int(number)


def obey(orders, step, due):
    """Takes orders until the step is due and not held. Returns whether to record it."""
    while select.select([sys.stdin], [], [], None if 0 <= orders["hold"] <= step else max(0, due - time.time()))[0]:
        take_order(orders)
    return step < orders["finish"]


def play(plan, write):
    library = ctypes.CDLL(plan["library"])
    library.laggard_ring_bytes.restype = ctypes.c_uint64
    ranks = [Rank(library, plan, rank) for rank in plan["ranks"]]
    write(ranks=plan["ranks"])
    step, orders = 0, {"finish": plan["steps"], "hold": -1, "crowd": -1, "split": -1}
    moved_now = pages_moved()
    while obey(orders, step, due=plan["start"] + (step + 1) / plan["steps_per_second"]):
        moved_before, moved_now = moved_now, pages_moved()
        values = grid(plan["seed"], step, plan["size"])
        if step == LATE_STEP:
            for rank in ranks:
                rank.name(REGIONS.index("late"))
        if step == orders["crowd"]:
            ranks[0].crowd()
            write(crowd=step)
        write(rows=values[plan["ranks"]].tolist(), full=[rank.rank for rank in ranks if not rank.has_room()])
        slept = sum(rank.record(values[rank.rank], moved_before) for rank in ranks[:len(ranks) // 2])
        while orders["split"] == step:
            take_order(orders)
        if slept + sum(rank.record(values[rank.rank], moved_before) for rank in ranks[len(ranks) // 2:]):
            write(slept_in=step)
        step += 1
    write(finished=True)
    for rank in ranks:
        rank.close()


def main():
    plan = json.loads(sys.argv[1])
    with open(plan["recording"], "w") as recording:
        play(plan, lambda **fields: print(json.dumps(fields), file=recording, flush=True))


if __name__ == "__main__":
    main()
