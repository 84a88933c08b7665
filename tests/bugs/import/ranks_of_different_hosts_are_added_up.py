#!/usr/bin/python3
"""Rows of one rank number on different hosts are added up as calls of one process.

Four hosts each number their GPUs 0 to 3, and the file has a `host` column. `replay` notes that rank 0 is on two
hosts, drops the hosts, and adds the 16 processes up to four. The run of 0.5 s is told as 2 s, with status 0.

Promise: P7, docs/spec/csv.md: rows that differ only in a column such as `thread` or `component` "are refused
instead of added up"; CHANGELOG: it refuses merged ranks.
Trigger: the ranks are numbered within each host. CONTROL=1 numbers them through.
Cause: `check_are_calls` does not ask whether two rows of one step, rank and region name different hosts.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,host,rank,region,time_ms\n")
    out.writelines(f"{step},n{rank // 4},{rank if CONTROL else rank % 4},forward,10.0{(step + rank) % 7}\n"
                   for step in range(50) for rank in range(16))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=CONTROL)
if done.returncode:
    verdict("host" not in done.stderr, "a refusal that names the column", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(seconds > 0.6, "a run of 0.5 s, or a refusal", f"{seconds:.1f} s")
