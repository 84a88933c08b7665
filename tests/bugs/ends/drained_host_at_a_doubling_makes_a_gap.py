#!/usr/bin/python3
"""With no failure at all, a host that is given back just after another's ticks have doubled with age costs a gap.

Promises: T5 and T6 (a gap has a true cause: no ring is full), B5.
Trigger: ticks. Rank 1 begins 2 s after rank 0 and finishes when that is 11.3 s old. Its agent gets SIGTERM at once.
CONTROL=1 leaves that agent alone.
Cause: rank 0's pieces double at an age of 10.24 s, which the root hears only on the next beat. The younger rank's rows
fit the old ticks, so advise_on_clock keeps those until they are settled, and cut_span drops rank 0's pieces. Before
is_too_long, they were saved as ticks with twice their length of work and none.
"""
from lib.cluster import APP, CONTROL, gap_text, main, os, subprocess, time


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program, at = lab.compile("app", APP, "-llaggard"), time.monotonic_ns() + 10**9
    for rank, (delay, phases) in enumerate([(0, "n:5:3000"), (2 * 10**9, "n:5:1860")]):
        variables = {**os.environ, "LAGGARD_RINGS": str(lab.rings(f"h{rank}")), "LAGGARD_WINDOWS": "clock"}
        lab.ranks[rank] = subprocess.Popen([program, str(rank), "2", str(at + delay), phases],
                                           stdout=subprocess.PIPE, env=variables)
    lab.ranks[1].wait()
    if not CONTROL:
        lab.stop("agent-h1")
    lab.books()
    lab.await_end()
    lengths = {window["first_step"]: window["wall_ns"] for window in lab.windows()}
    overfull = [line for line in lab.exact("work") if line["of"].get(0, 0) > lengths[line["first_step"]] + 30e6]
    return not lab.gaps() and not overfull, (
        f"expected no gap and no tick with more work than time; got {gap_text(lab.gaps())}, and {len(overfull)} such")


main(test)
