#!/usr/bin/python3
"""Ranks that finish after their last step was saved are waited for again, and the rest of the run becomes a gap.

Trigger: one host's ranks end a block's last step, and finish two seconds later. That host's agent gets SIGTERM, and
another's is killed. The only aggregator is restarted while the other ranks are in a long step. CONTROL=1 leaves the
aggregator alone.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1", "h2")
    early = "s:100:16 i:6000:1"
    lab.launch([("h0", "s:100:16 l:30000:1 s:100:30")] * 2 + [("h1", early), ("h2", early)], {"NO_WAIT_REGION": "1"})
    if not wait_for(lambda: lab.settled() == 16, 7.5):
        raise SetUp("the first block was not saved before the ranks finished")
    lab.at(10)
    lab.stop("agent-h1")
    lab.kill("agent-h2")
    lab.at(27)
    if not CONTROL:
        lab.restart_root()
    lab.books()
    has_ended = wait_for(lab.has_ended, 40, 0.5)
    gaps, departures = lab.gaps(), lab.lines("info", lab.run)[0]["departures"]
    return (
        has_ended and not gaps and lab.settled() == 47 and len(departures) == 1,
        f"expected 47 steps, and one departure; got {lab.settled()} with {gap_text(gaps)}, and {departures}",
    )


main(test)
