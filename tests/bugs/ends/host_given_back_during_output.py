#!/usr/bin/python3
"""With no failure, giving back a finished host while the last rank writes its output loses that output as a gap.

Trigger: all ranks end 30 steps. One host's ranks then finish, and its agent gets SIGTERM, which saves all their
steps. The other host's ranks go on for 15 s without a step, and finish.
CONTROL=1 leaves the agent running.
"""
from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:30 n:100:150")] * 2 + [("h1", "s:100:30")] * 2)
    for rank in (2, 3):
        lab.ranks[rank].wait()
    if not CONTROL:
        lab.stop("agent-h1")
    lab.books()
    has_ended = wait_for(lab.has_ended, 40, 0.5)
    gaps = lab.gaps()
    work = sum(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9
    return (
        has_ended and not gaps and work > 17,
        f"expected rank 0's 18 s of work; got {work:.1f} s, {gap_text(gaps)}{'' if has_ended else ', and no end'}",
    )


main(test)
