#!/usr/bin/python3
"""The stores are replaced one after another under a run that was started by hand. The root's death then stops saving
for good, though three stores serve, two aggregators are sound, and the cluster file has the new addresses.

Promises: "Runs go on meanwhile" and "the other stores pass the new address on" (docs/stores.md#replacing-a-store); if
the root dies, "another aggregator is elected" (docs/cluster.md#failures).

Trigger: all three stores are replaced, each once the last replacement is complete. The control replaces two.

Cause: an aggregator learns the roster only from the stores' answers to its Proposer, and one that is not the root asks
nothing and ignores what comes (Proposer::on_message in src/store/proposer.cc). The root does not put what it has learnt
in the plan. Only `laggard run` does that, through MoveWatch.
"""
import json

from lib.cluster import CONTROL, SetUp, main, wait_for


def saves_more(lab, seconds):
    before = lab.settled()
    return wait_for(lambda: lab.settled() >= before + 32, seconds, 0.3)


def test(lab):
    lab.cluster(flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:3000"), ("h1", "s:50:3000")])
    for index in range(2 if CONTROL else 3):
        if not saves_more(lab, 20):
            raise SetUp("the run does not save")
        address = f"{lab.host(f'new{index}')}:7000"
        lab.start(f"new{index}", f"new{index}", [lab.laggard, "store", "--cluster", lab.file, "--index", index,
                                                 "--data", lab.folder / f"new{index}", "--replace-at", address])
        lab.roles[f"store{index}"].wait(20)
        cluster = json.loads(lab.file.read_text())
        cluster["stores"][index] = address
        lab.file.write_text(json.dumps(cluster))
        lab.await_stores()
    if not saves_more(lab, 20):
        raise SetUp("the run does not save on the new stores")
    lab.kill(f"aggregator{lab.root()}")
    goes_on = saves_more(lab, 25)
    return goes_on, f"expected another root to go on saving; came {'that' if goes_on else 'no block in 25 s'}"


main(test)
