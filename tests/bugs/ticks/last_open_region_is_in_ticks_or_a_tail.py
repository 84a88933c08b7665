#!/usr/bin/python3
"""With no fault, the time of a region that stays open after a rank's last step is lost.

Trigger: that of last_open_region_lost_in_ticks, with no agent held still. Whether the time belongs in ticks or in the
rank's tail then depends on when an agent looks, but it must be in just one of them.
CONTROL=1 has the two ranks add a time after their last step.
"""
import lib.cluster
from lib.cluster import CONTROL, gap_text, main

# `work` stays open throughout, and a turn of the kind h makes no call.
lib.cluster.APP = lib.cluster.APP.replace(
    "laggard_begin(work);", "if (turns == 0) laggard_begin_lasting(work);"
).replace(
    "laggard_end(work);", "if (kind == 'h') continue;"
)


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    ends_early = ("h1", f"s:100:30 {'n' if CONTROL else 'h'}:4000:1")
    lab.launch([("h0", "s:100:30 n:100:150 s:0:20000")] * 2 + [ends_early] * 2)
    lived = lab.books()[2]["lived_ns"] / 1e9
    lab.await_end()
    saved = sum(line["of"].get(2, 0) for line in lab.exact("work")) / 1e9
    tail = sum(dict(zip(tail["ranks"], tail["ns"])).get(2, 0)
               for tail in lab.lines("info", lab.run)[0]["tails"] if tail["region"] == "work") / 1e9
    return abs(saved + tail - lived) < 0.5 and not lab.gaps(), (
        f"expected rank 2 at work for {lived:.1f} s; got {saved:.1f} s, a tail of {tail:.1f} s, "
        f"and {gap_text(lab.gaps())}")


main(test)
