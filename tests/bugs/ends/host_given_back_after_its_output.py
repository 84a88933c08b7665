#!/usr/bin/python3
"""With no failure, giving back a host that has finished its output loses the rest of the run as a gap.

Trigger: all ranks end 30 steps and then write output, which ends no step. One host's ranks take 1 s for it and
finish, and its agent gets SIGTERM. The other host's ranks take 20 s. STEPS=0 is a program that marks no steps.
CONTROL=1 leaves the agent running.
"""
import os

from lib.cluster import CONTROL, gap_text, main, wait_for

STEPS = int(os.environ.get("STEPS", 30))


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", f"s:100:{STEPS} n:100:200")] * 2 + [("h1", f"s:100:{STEPS} n:100:10")] * 2)
    for rank in (2, 3):
        lab.ranks[rank].wait()
    if not CONTROL:
        lab.stop("agent-h1")
    books = lab.books()
    has_ended = wait_for(lab.has_ended, 40, 0.5)
    gaps, counts = lab.gaps(), lab.exact("count")
    saved = [sum(line["of"].get(rank, 0) for line in counts) // 1_000_000 for rank in range(4)]
    made = [book["turns"] for book in books]
    return (
        has_ended and not gaps and saved == made,
        f"expected the ranks' {made} turns; got {saved}, {gap_text(gaps)}{'' if has_ended else ', and no end'}",
    )


main(test)
