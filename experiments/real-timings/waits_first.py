"""Usage: waits_first.py CODEC_BENCH BIG.npy SET.json [SMOOTH.npy]

Prices a trace that keeps work for each step, within 2% of the step's maximum, and waits in windows of 8.
SMOOTH.npy gets what a reader would then see of the waits, for a replay."""
import json
import sys
import tempfile
from pathlib import Path

import numpy as np
from common import bench

WIDTH = 8
program, path, facts = sys.argv[1], sys.argv[2], json.load(open(sys.argv[3]))
grid, waits = np.load(path, mmap_mode="r"), facts["wait_regions"]
steps, ranks, regions = grid.shape
flags = "--region-ppm", 0, "--stepwise"
values, lists, table = bench(program, path, facts, *flags)
work = values - table[waits, :5].sum() / 8 / steps  # With all levels and inner nodes.
with tempfile.TemporaryDirectory() as folder:
    wide = np.stack([grid[i:i + WIDTH].mean(0) for i in range(0, steps, WIDTH)])
    np.save(Path(folder) / "t.npy", wide.astype(np.uint32))
    whole = bench(program, Path(folder) / "t.npy", facts, "--region-ppm", 0, "--block-steps", 64 // WIDTH)
extra = (whole[0] + whole[1]) / WIDTH  # Every region's windows and their lists, to be safe.
print(f"{path}: all {(values + lists) * 43200e-9:.2f} GB; work {work * 43200e-9:.2f} + lists {lists * 43200e-9:.2f} + "
      f"windows {extra * 43200e-9:.2f} = {(work + lists + extra) * 43200e-9:.2f} GB")
if len(sys.argv) > 4:
    out = np.lib.format.open_memmap(sys.argv[4], "w+", np.uint32, grid.shape)  # type: ignore[no-untyped-call]
    for step, plane in enumerate(grid):
        plane, usual = plane.copy(), wide[step // WIDTH][:, waits]
        guess = usual * plane[:, waits].mean(0) / np.maximum(usual.mean(0), 1)
        plane[:, waits] = np.minimum(guess, plane[:, waits].max(0))
        out[step] = plane
