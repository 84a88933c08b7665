#!/usr/bin/python3
"""Where regions are numbered from 1, `--wait-regions 1-2` marks the regions 2 and 3, without a word.

Promise: P7, docs/csv-input.md: an ambiguity is refused, and `replay` says whatever it assumed.
Trigger: the range. CONTROL=1 writes 1,2.
"""
import json

from lib.answers import CONTROL, FOLDER, laggard, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,rank,region,time_ms\n")
    out.writelines(f"{step},{rank},{region},{region * region + 1}.{(step * 3 + rank) % 7}\n"
                   for step in range(20) for rank in range(4) for region in (1, 2, 3))
done = laggard("replay", f"{FOLDER}/t.csv", "--wait-regions", "1,2" if CONTROL else "1-2", "--out", f"{FOLDER}/t.lag",
               check=CONTROL)
if done.returncode:
    verdict("1-2" not in done.stderr, "a refusal that names the range", done.stderr)
regions = json.loads(laggard("info", f"{FOLDER}/t.lag", "--json").stdout)["regions"]
waits = [region["name"] for region in regions if region["kind"] == "wait"]
verdict(waits != ["1", "2"], "the waits 1 and 2, or a refusal", waits)
