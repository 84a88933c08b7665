#!/usr/bin/python3
"""At the brief's size and budget, a process that lags 3x for 200 ms is erased.

Trigger: 32,768 ranks and 40 regions with 25% noise and 60 other delays a step, at the pace of 1 GB in 43,200 steps.
The control has a hundred times the budget. Needs 0.7 GB in the temporary folder.
"""
from lib.values import CONTROL, folder, lines, must, noisy_full_size_run, package, verdict

folder()
planted = noisy_full_size_run("t.npy")
must(
    "replay",
    "t.npy",
    "--wait-regions",
    "35-39",
    "--budget",
    "100GB" if CONTROL else "1GB",
    "--expected-steps",
    43200,
    "--out",
    "t.lag",
    timeout=300,
)
listed = {
    (step, rank)
    for episode in lines(must("stragglers", "t.lag", "--json", "--thorough"))
    for rank in episode["ranks"]
    for step in range(episode["first_step"], episode["first_step"] + episode["steps"])
}
ns = package().open("t.lag").values(None, [of[1] for of in planted], range(35), each_step=True)
erased = [
    (step, rank)
    for i, (step, rank, added, usual) in enumerate(planted)
    if (step, rank) not in listed and (ns[step, i] - usual)[added > 0].sum() < added.sum() / 2
]
verdict(not erased, f"all {len(planted)} lags listed or visible", f"{len(erased)} erased, at (step, rank) {erased[:3]}")
