#!/usr/bin/python3
"""A column `program` or `run` before `thread` lets the threads' times be added up.

A file `program,step,rank,thread,region,time_ms` has one program, and four threads in each rank. `replay` adds the
threads up "as calls", and a run of 0.5 s becomes one of 2 s. Release 1.4.0 refused that file.

Promise: P7, docs/spec/csv.md: rows that differ only in `thread` "are refused instead of added up".
Trigger: the first column. CONTROL=1 calls it `model`.
Cause: `choose` in csv_header.cc takes only the first column that has one of the names of a thread, and 1.4.1 added
four names.
"""
from lib.answers import CONTROL, FOLDER, laggard, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write(f"{'model' if CONTROL else 'program'},step,rank,thread,region,time_ms\n")
    out.writelines(f"ocean,{step},{rank},{thread},solve,10.0{(step + rank) % 7}\n"
                   for step in range(50) for rank in range(4) for thread in range(4))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
verdict(done.returncode == 0 or "'thread'" not in done.stderr, "a refusal that names the threads", done.stderr)
