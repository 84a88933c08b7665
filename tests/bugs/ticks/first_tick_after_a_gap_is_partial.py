#!/usr/bin/python3
"""The first tick after a gap is saved with seconds of one rank's time missing, and nothing marks that.

Promise: B7 and T6, a window has every row whole or is a gap; B5, the ten slowest are exact.
Trigger: two ranks work without pause in ticks, with a deadline of 2 s. The second has a small ring, and its agent is
away for 20 s, so its ticks are given up while its ring's pieces double.
About two runs in three show it. CONTROL=1 sets no deadline.
Cause (by reading): the longer ticks begin where the gap ends, in the middle of one of that rank's long pieces.
RowCutter::cut_span() leaves that piece's busy part to the gap, but drops the row only if the piece is over two ticks.
"""
import os

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=[] if CONTROL else ["--deadline-seconds", 2])
    lab.roles_for("h0", "h1")
    settings = {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "37"}
    folder_of = lab.rings

    def rings(host):  # launch() has read the environment by then, so only the second rank gets this.
        os.environ["LAGGARD_RING_BYTES"] = "16384"
        return folder_of(host)

    lab.rings = rings
    lab.launch([("h0", "n:10:3600"), ("h1", "n:10:3600")], settings)
    lab.at(5)
    lab.kill("agent-h1")
    lab.at(25)
    lab.start("agent-h1")
    lab.books()
    lab.await_end()
    ticks = [(line["first_step"], *(line["of"].get(rank, 0) / 1e9 for rank in (0, 1))) for line in lab.exact("work")]
    worst = max(ticks, key=lambda tick: abs(tick[1] - tick[2]))
    return abs(worst[1] - worst[2]) < 0.5, "expected equal work; tick %d has %.2f s and %.2f s" % worst


main(test)
