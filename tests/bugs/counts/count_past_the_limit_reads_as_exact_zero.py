#!/usr/bin/python3
"""A count that the trace lists turns to an exact zero in mid-run, when a lower rank names further counts.

Ranks 1-4 have 16 counts each. Rank 0 names one of its own after step 130. From that block on, rank 4's last count is
still a column of the trace, but `slowest --counts` gives it a sum of 0 and `export` gives `n` 0 with `error` 0, where
it is 104. `info` says only that "others" were left out, and lists this one as kept. A folded region gets NaN or an
error instead.

Promises: C2 (within 2% of the largest, with an exact sum), C3.
Trigger: over 64 counts in all, one of which a low rank names late. CONTROL=1 names it at the start.
Cause: readers took a count that a block lacks for zero, even if the block said that it had left some out.
"""
import json
import subprocess

from lib.case import CONTROL, LAGGARD, new_folder, verdict
from lib.orders import trace

first = "r:1 c:late s:10:260" if CONTROL else "r:1 s:10:130 c:late s:10:130"
others = ["r:1 " + " ".join(f"c:of{rank}_{i}" for i in range(16)) + " s:10:260" for rank in range(1, 5)]
out, _ = trace(new_folder(), [first, *others], env={"LAGGARD_WINDOWS": "steps"})
exported = subprocess.run([LAGGARD, "export", out, "--counts", "--format", "jsonl"], capture_output=True,
                          text=True).stdout
own = [row for row in map(json.loads, exported.splitlines())
       if row.get("n") is not None and row["count"].startswith(f"of{row['rank']}_")]
wrong = [row for row in own if row["error"] is not None and abs(row["n"] - 100 - row["rank"]) > row["error"]]
verdict(own and not wrong, "each exported count within its error", f"{len(wrong)} of {len(own)} outside it {wrong[:1]}")
