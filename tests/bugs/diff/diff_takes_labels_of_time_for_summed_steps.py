#!/usr/bin/python3
"""`diff` takes steps for summed ones if their labels rise 2% faster, and cannot say which run is faster.

Steps are labelled with the model's time, which rises by 60 in A and by 61 in B. B's steps take half as long again.

Promise: A6, docs/diff.md: steps are compared if they are equally many, unless one run sums more of them into each.
Trigger: B's labels. CONTROL=1 gives it those of A.
"""
import json

from lib.answers import CONTROL, FOLDER, laggard, verdict


def trace(name, stride, ms):
    with open(f"{FOLDER}/{name}.csv", "w") as out:
        print("step,rank,region,ms", file=out)
        for step in range(200):
            for rank in range(4):
                print(f"{step * stride},{rank},solve,{ms + (step * 7 + rank) % 5 / 10}", file=out)
    laggard("replay", f"{FOLDER}/{name}.csv", "--out", f"{FOLDER}/{name}.lag")
    return f"{FOLDER}/{name}.lag"


runs = trace("a", 60, 100), trace("b", 60 if CONTROL else 61, 150)
came = json.loads(laggard("diff", *runs, "--steps", "20-99", "--json").stdout)["verdict"]
verdict(came != "slower", "slower", came)
