#!/usr/bin/python3
"""The CSV export of a trace with over 1,024 regions in all is refused by `replay`.

Trigger: two ranks have 600 regions each, and other ones are the largest in the second block. CONTROL=1: 400 each.
"""
import numpy as np
from lib.values import CONTROL, folder, laggard, must, package, record, verdict

folder()
each = 400 if CONTROL else 600
ns = np.zeros((128, 2, 2 * each), np.int64)
for rank in range(2):
    ns[:64, rank, rank * each:][:, :each] = 10**5 * np.arange(1, each + 1)
    ns[64:, rank, rank * each:][:, :each] = 10**5 * np.arange(each, 0, -1)
record(ns, [f"r{region}" for region in range(2 * each)], "t.lag", waits=(0, each))
must("export", "t.lag", "--format", "csv", "--out", "t.csv")
done = laggard("replay", "t.csv", "--out", "again.lag")
if done.returncode != 0:
    verdict(False, "a trace", done.stderr)
work = np.delete(ns, [0, each], axis=2).sum(axis=(1, 2))
again = package().open("again.lag").summary(total=True)["sum_ns"].to_numpy()
verdict(np.allclose(again, work, rtol=1e-3), f"each step's work, {work[0]} ns at first", f"{again[0]} ns at first")
