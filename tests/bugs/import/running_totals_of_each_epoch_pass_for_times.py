#!/usr/bin/python3
"""Running totals that begin anew with each epoch are read as the steps' own times.

Three epochs of 200 steps of 10 ms have a timer that is reset with each epoch. It rises in 597 of 599 steps.
`replay` has no doubt, and makes a run of 603 s out of one of 6 s. `--times running` refuses the file.

Promise: docs/csv-input.md: running totals would count time twice, and "anything doubtful is refused by name".
Trigger: the reset. CONTROL=1 lets the total run on, and that file is refused.
Cause: `check_none_is_running` clears a timer at its first fall, even where the file says that a new epoch begins.
`take_differences` knows of no epochs either.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("epoch,step,rank,region,time_ms\n")
    out.writelines(f"{step // 200},{step % 200},{rank},forward,{10 * (1 + (step if CONTROL else step % 200))}\n"
                   for step in range(600) for rank in range(4))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
if done.returncode:
    verdict("running" not in done.stderr, "a refusal that speaks of running totals", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(abs(seconds - 6) > 0.01, "a run of 6 s, or a refusal", f"{seconds:.0f} s")
