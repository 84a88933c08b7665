#!/usr/bin/python3
"""After a gap, ticks are SAVED with zero for ranks that are at work, for the rest of the run, and nothing says so.

Trigger: ranks 2 and 3 end no steps, as I/O servers do. Their host's agent comes 16 s late, so that the first steps
of ranks 0 and 1 are given up as `missing` (their rings are nearly full; all settings are the defaults but the
ring's size). The agent then comes, and the run rightly turns to the clock. CONTROL=1 starts the agent in time. No
fault is needed: a rank that starts late, among ranks that do not wait for it, is zero until it has caught up with
the gap's end.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    if CONTROL:
        lab.agent("h1")
    lab.launch([("h0", "s:20:2000")] * 2 + [("h1", "n:20:2000")] * 2, {"LAGGARD_RING_BYTES": "65536"})
    lab.at(16)
    if not CONTROL:
        lab.agent("h1")
    lab.books()
    has_ended = wait_for(lab.has_ended, 25, 0.5)
    print(gap_text(lab.gaps()))
    ticks = [line for line in lab.exact("work") if line["cut"] == "clock" and 18e9 < line["begin_ns"] < 36e9]
    if not ticks:
        raise SetUp("no tick was saved")
    work = [sum(line["of"].get(rank, 0) for line in ticks) / 1e9 for rank in range(4)]
    return min(work) > 0.9 * max(work) and has_ended, (
        f"expected the same work for all four ranks in the {len(ticks)} saved ticks from 18 s to 36 s, and a run that"
        " ends; got "
        + ", ".join(f"{s:.2f} s" for s in work)
        + f", and 25 s after the last rank finished it has {'' if has_ended else 'NOT '}ended"
    )


main(test)
