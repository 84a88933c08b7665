#!/usr/bin/python3
"""With NO fault, a run of 10 s is saved as one of 15 s, if a rank that ends its steps early then writes its output.

Trigger: ranks that never wait for each other end 100 steps. Rank 0 is twice as fast, then spends 4.9 s in one
region and finishes, before the others do. Its finish makes step 100, which no other rank has.
CONTROL=1 has the others end a last step too, of 1 ms.
"""
from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    others = "s:100:100" + (" h:1:1" if CONTROL else "")
    lab.launch([("h0", "s:50:100 h:4900:1")] + [("h0", others)] * 3, {"NO_WAIT_REGION": "1"})
    lived = max(book["lived_ns"] for book in lab.books()) / 1e9
    lab.await_end()
    windows = lab.windows()
    if any(w["state"] != "saved" for w in windows):
        raise SetUp("the run has gaps")
    lab.say(lab.ask("report", lab.run).stdout.split("\n\n")[0:2])
    saved = (windows[-1]["begin_ns"] + windows[-1]["wall_ns"]) / 1e9
    return abs(saved - lived) < 1.5, f"expected a run of {lived:.1f} s, its longest rank's life; got {saved:.1f} s"


main(test)
