#!/usr/bin/python3
"""An agent that gets SIGTERM in an outage leaves without the whole steps of ranks that still run, with status 0 and no
word.

The only aggregator has died. The job then gets SIGTERM, and its ranks take 10 s for a checkpoint. The stores and the
disk are sound, yet the agents put nothing on either, and `close` ends the run at its last saved block. Ranks that end
within 8 s keep every step, and so do running ones under `run`.

Promises: T5 (on SIGTERM agents save whole steps), G3 (rows that are not on two stores 6 s after SIGTERM go to
`--rows`).
Trigger: ranks that outlast the signal by over 8 s while saving is held up. CONTROL=1 gives the checkpoint 3 s.
Cause: an agent sealed only processes that had ended, even at its last chance.
"""
import signal

from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.kept import saved_in
from lib.orders import gaps_in, launch

STEPS = 1000


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    ranks = launch(lab,
                   [(host, f"s:20:200 g:on s:5:{STEPS - 200} t:{host}.warned w:checkpoint:{3000 if CONTROL else 10000}")
                    for host in ("h0", "h1")])
    if not wait_for(lambda: lab.settled() >= 128, 30):
        raise SetUp("nothing was saved")
    lab.kill("aggregator0")
    (lab.folder / "on").touch()
    if not wait_for(lambda: len(list(lab.folder.glob("*.warned"))) == 2, 30):
        raise SetUp("the ranks did not get to their checkpoint")
    for host in ("h0", "h1"):
        lab.signal(f"agent-{host}", signal.SIGTERM)
    statuses = [lab.roles[f"agent-{host}"].wait(30) for host in ("h0", "h1")]
    for rank in ranks:
        rank.wait()
    done = lab.ask("close", "run", "--rows", lab.folder / "run.rows", "--if-any")
    print(lab.log("agent-h0"), done.stdout, done.stderr)
    windows = lab.windows()
    return saved_in(windows) >= STEPS, (f"expected the {STEPS} steps before the signal; came {saved_in(windows)}, with "
                                        f"{gaps_in(windows)}, and the agents' statuses {statuses}")


main(test)
