#!/usr/bin/python3
"""A title that gives the unit as `unit=ms` or as minutes is passed over, and the times are read as seconds.

Under the first lines `# unit=ms`, `# time_unit:us` and `Timings in minutes`, `replay` notes that it reads seconds,
and exits with 0. The times are 60 to a million times off. Under `Timings in ms` it refuses the file.

Promise: P7, docs/spec/csv.md#units: it refuses bare times "where the file may name another unit: a title such as
`Timings in ms`".
Trigger: the spelling. CONTROL=1 has `Timings in ms`.
Cause: `take_title` heeds only units under a second, and `words_of` does not split at `=` or `:`.
"""
from lib.answers import CONTROL, FOLDER, laggard, verdict

as_seconds = []
titles = ["Timings in ms"] if CONTROL else ["# unit=ms", "# time_unit:us", "Timings in minutes"]
for number, title in enumerate(titles):
    with open(f"{FOLDER}/t.csv", "w") as out:
        out.write(f"{title}\nrank,advect,halo\n0,12.5,3.1\n1,14.2,1.3\n")
    done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/{number}.lag", check=False)
    if done.returncode == 0 and "as seconds" in done.stderr:
        as_seconds.append(title)
verdict(bool(as_seconds), "none read as seconds", as_seconds)
