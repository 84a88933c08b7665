#!/usr/bin/python3
"""The stores are replaced one after another under a run that was started by hand, and it goes on saving. A host's
sealed rows then reach no store, and nothing says so. They are lost once the host has gone and the aggregator restarts.

Promises: "a segment outlasts the replacement of every store, one after another" (docs/spec/segments.md#on-the-stores);
"runs go on meanwhile" (docs/stores.md#replacing-a-store).

Trigger: all three stores are replaced before a rank finishes ahead of the other. The cluster file has the new
addresses. The control replaces two.

Cause: Sealing (src/agent/sealing.cc) and KeepingAggregator (src/salvage/keeping_aggregator.cc) each have a Directory of
their own, which learns only from answers about segments. Even the root, whose Proposer saves on the new stores, offers
the segment to the old addresses.
"""
import json

from lib.cluster import CONTROL, SetUp, main, wait_for

STEPS = 1000


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:640 s:2:360"), ("h1", "s:50:400 s:2:600")], {"LAGGARD_WINDOWS": "steps"})
    for index in range(2 if CONTROL else 3):
        before = lab.settled()
        if not wait_for(lambda: lab.settled() >= before + 32, 20, 0.3):
            raise SetUp("the run does not save")
        address = f"{lab.host(f'new{index}')}:7000"
        lab.start(f"new{index}", f"new{index}", [lab.laggard, "store", "--cluster", lab.file, "--index", index,
                                                 "--data", lab.folder / f"new{index}", "--replace-at", address])
        lab.roles[f"store{index}"].wait(20)
        cluster = json.loads(lab.file.read_text())
        cluster["stores"][index] = address
        lab.file.write_text(json.dumps(cluster))
        lab.await_stores()
    if "sealed" in lab.log("agent-h1") or not wait_for(lambda: "sealed" in lab.log("agent-h1"), 40):
        raise SetUp("the agent did not seal after the replacements")
    wait_for(lambda: "is on two stores" in lab.log("agent-h1"), 3)
    lab.kill("agent-h1")
    lab.restart_root()
    lab.books()
    wait_for(lab.has_ended, 15, 0.5)
    saved = sum(window["steps"] for window in lab.windows() if window["state"] == "saved")
    return saved == STEPS, f"expected all {STEPS} steps; came {saved}"


main(test)
