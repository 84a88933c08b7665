#!/usr/bin/python3
"""`replay` drops the rows of a CSV file that stand above its header, and says nothing.

Promises: P7, "Rows and columns may come in any order"; a flaw is refused with its line's number; `replay` says on
    standard error whatever it assumed (docs/csv-input.md).
Trigger: the file has been through `sort -n`, which puts the header after the rows of step 0. The same comes of ranks
    that print to one file, if rank 0's header is not the first line. With CONTROL=1 the header stays on top.
Cause: best_candidate (src/import/csv_header.cc) looks for the header in the first 1,000 lines, and Reading
    (csv_table.cc) skips all before it as titles, even lines that read as data in every cell.
"""

import os
import subprocess

from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
with open("by_rank.csv", "w") as file:
    file.write("step,rank,region,time_ms\n")
    for rank in range(8):
        for step in range(20):
            file.write(f"{step},{rank},advect,{9000.5 if (step, rank) == (0, 3) else 12.5}\n")
if not CONTROL:
    subprocess.run(["sort", "-n", "-o", "by_rank.csv", "by_rank.csv"], check=True, env={**os.environ, "LC_ALL": "C"})
done = laggard("replay", "by_rank.csv", "--out", "run.lag")
if done.returncode != 0:
    verdict("line" in done.stderr, "all rows, or a refusal that names a line", done.stderr.strip())
lists = lines(must("slowest", "run.lag", "--json"))
worst_ms = max(one["ns"][0] for one in lists) / 1e6
verdict(
    (len(lists), worst_ms) == (20, 9000.5),
    "20 steps and a worst time of 9000.5 ms, or a refusal",
    f"{len(lists)} steps and {worst_ms} ms, with only {done.stderr.strip()!r}",
)
