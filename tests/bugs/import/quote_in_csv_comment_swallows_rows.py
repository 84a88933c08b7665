#!/usr/bin/python3
"""A quoted word in a CSV file's comment swallows every row up to the next quoted cell: here 50 of 100 steps.

Trigger: the comment '# case: ocean, "fine" mesh' under the header, and a region whose name needs quotes, first in
step 50. With no later quote the file is refused instead. CONTROL=1 leaves the quotes out of the comment.
"""
from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
with open("t.csv", "w") as out:
    print("step,rank,region,time_ms\n# case: ocean, " + ("fine" if CONTROL else '"fine"') + " mesh", file=out)
    for step in range(100):
        for rank in range(4):
            if step == 50:
                print(f'{step},{rank},"write(u,v)",30.5', file=out)
            print(f"{step},{rank},advect,12.5", file=out)
done = laggard("replay", "t.csv", "--out", "t.lag")
print(done.stderr)
steps = len(lines(must("windows", "t.lag", "--json"))) if done.returncode == 0 else None
verdict(steps == 100, "100 steps", steps)
