#!/usr/bin/python3
"""With `--times running`, a timer that has three rows in a step gets three times its time.

A program prints its running total after each of three calls of 10 ms in a step. `replay` refuses the file and
advises `--times running`. With that flag, each step has 90 ms for 30.

Promise: docs/csv-input.md: "If all times are totals since the start, give `--times running`"; docs/spec/csv.md
allows a row for each call.
Trigger: several rows for one step, rank and region. CONTROL=1 prints only the last total of each step.
Cause: `CsvSource` adds up the rows of calls before `remove_totals` takes their differences.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,rank,region,time_ms\n")
    out.writelines(f"{call // 3},{rank},flux,{10 * (call + 1)}\n"
                   for call in range(300) for rank in range(4) if call % 3 == 2 or not CONTROL)
done = laggard("replay", f"{FOLDER}/t.csv", "--times", "running", "--out", f"{FOLDER}/t.lag", check=CONTROL)
if done.returncode:
    verdict("line" not in done.stderr, "a refusal that names a line", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(abs(seconds - 3) > 0.01, "a run of 3 s, which is the last total", f"{seconds:.2f} s")
