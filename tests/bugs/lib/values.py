"""Replays or records known values, and reads them back through the commands and the Python package."""
import ctypes
import json
import os
import pickle
import subprocess
import sys
import time
import traceback

import numpy as np

# record() runs this file as a program, whose own folder is the package.
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib.case import BUILD, CONTROL, LAGGARD, give_up, new_folder, records, verdict  # noqa: E402, F401


def folder():
    os.chdir(new_folder())

    def own_failure(kind, error, trace):
        traceback.print_exception(error)
        give_up(error)

    sys.excepthook = own_failure


def laggard(*args, timeout=80):
    return subprocess.run([LAGGARD, *map(str, args)], capture_output=True, text=True, timeout=timeout)


def must(*args, **more):
    done = laggard(*args, **more)
    if done.returncode != 0:
        raise RuntimeError(f"laggard {args}: {done.returncode} {done.stderr[-500:]}")
    return done


def lines(done):
    return [json.loads(line) for line in done.stdout.splitlines()]


def replay(ns, out, *flags, **more):
    np.save(out + ".npy", ns)
    return must("replay", out + ".npy", "--time-unit", "ns", "--out", out, *flags, **more)


def write_export(path, ns, ends, waits=()):
    """Writes (steps, ranks, regions) as `export` would. `ends` has each rank's number of steps."""
    with open(path, "w") as file:
        file.write("first_step,steps,rank,host,region,kind,ns,error_ns,gap,finished\n")
        for (step, rank, region), value in np.ndenumerate(ns):
            gone, kind = step >= ends[rank], "wait" if region in waits else "work"
            file.write(f"{step},1,{rank},,r{region},{kind},{0 if gone else value},0,,{1 if gone else ''}\n")


def package():
    sys.path.insert(0, os.path.join(BUILD, "python"))
    import laggard as module

    return module


def flip_bit(path, at):
    data = bytearray(open(path, "rb").read())
    data[at] ^= 0x10
    open(path, "wb").write(data)


def record(ns, names, out, *flags, waits=(), ends=None):
    """Plays (steps, ranks, regions) through real recorders under `laggard run`.

    A rank names a region when it first spends time there. `ends` has each rank's number of steps.
    """
    ends = [len(ns)] * ns.shape[1] if ends is None else ends
    pickle.dump((ns.astype(np.int64), names, waits, ends), open(out + ".plan", "wb"))
    return must(
        "run",
        "--no-mpi",
        "--out",
        out,
        *flags,
        "--",
        sys.executable,
        "-B",
        os.path.abspath(__file__),
        LAGGARD,
        out + ".plan",
    )


def _play(plan):
    class Options(ctypes.Structure):
        _fields_ = [
            ("folder", ctypes.c_char_p),
            ("rank", ctypes.c_int32),
            ("size", ctypes.c_int32),
            ("ring_bytes", ctypes.c_uint64),
            ("sum_steps", ctypes.c_uint32),
            ("max_regions", ctypes.c_uint32),
            ("name_bytes", ctypes.c_uint32),
            ("patient", ctypes.c_uint32),
        ]

    lib = ctypes.CDLL(os.path.join(BUILD, "liblaggard.so"))
    ns, names, waits, ends = pickle.load(open(plan, "rb"))
    steps, ranks, _ = ns.shape
    handles, own = [ctypes.c_void_p() for _ in range(ranks)], [[] for _ in range(ranks)]
    for rank, handle in enumerate(handles):
        options = Options(None, rank, ranks, 0, 0, 0, 0, 1)
        assert lib.laggard_recorder_open(ctypes.byref(options), ctypes.byref(handle)) == 0
    for step in range(steps):
        for rank, handle in enumerate(handles):
            if step >= ends[rank]:
                continue
            for region in sorted(set(np.flatnonzero(ns[step, rank])) - set(own[rank])):
                assert lib.laggard_recorder_region(handle, names[region].encode(), int(region in waits)) >= 0
                own[rank].append(region)
            while not lib.laggard_recorder_has_room(handle):
                time.sleep(0.005)
            row = np.ascontiguousarray(ns[step, rank, own[rank]])
            assert lib.laggard_recorder_row(handle, row.ctypes.data_as(ctypes.c_void_p), ctypes.c_size_t(len(row))) == 0
            if step + 1 == ends[rank]:
                lib.laggard_recorder_close(handle)


def noisy_full_size_run(path):
    """Writes 128 steps of 32,768 ranks and 40 regions (670 MB), with 25% noise and 60 delays a step.

    In each of 120 steps one rank runs three times slower for 200 ms. Returns for each of those the step, the rank,
    what was added to each work region, and what those would have taken.
    """
    random = np.random.default_rng(1)
    sizes = random.lognormal(0, 0.8, 35)
    load = random.uniform(0.4, 1, (32768, 1)) * random.uniform(0.9, 1.1, (32768, 35)) * sizes * 7e8 / sizes.sum()
    ns = np.lib.format.open_memmap(path, "w+", np.uint32, (128, 32768, 40))
    ranks, planted = random.permutation(32768), []
    for step in range(128):
        work = load * np.exp(0.25 * random.standard_normal(load.shape, np.float32))
        delays = random.poisson(60)
        work[random.integers(32768, size=delays), random.integers(35, size=delays)] += random.uniform(
            1.5e8, 3e8, delays
        )
        if 4 <= step < 124:
            rank, left, added = int(ranks[step]), 2e8 / 3, np.zeros(35)
            for region in range(random.integers(15), 35):
                added[region] = 2 * min(left, work[rank, region])
                left -= min(left, work[rank, region])
            planted.append((step, rank, added, work[rank].copy()))
            work[rank] += added
        ns[step, :, :35] = work
        slack = work.sum(axis=1).max() - work.sum(axis=1, keepdims=True)
        ns[step, :, 35:] = slack / 5 * np.exp(0.25 * random.standard_normal((32768, 5), np.float32))
    ns.flush()
    return planted


if __name__ == "__main__":
    _play(sys.argv[2])
