"""Shared by the scripts that lose a host while the run rests."""
import shutil
import time
from pathlib import Path

from lib.cluster import wait_for


def lose_a_host_late_in_a_rest(lab, each, delay, most_lost=2):
    """`most_lost` counts steps of 1 s: those of the agents' beat, and one that may have been under way."""
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:1000:60")] * each + [("h1", "s:1000:60")] * each, delay=delay)
    lab.at(12)

    def sent():
        return int(
            next(line for line in Path("/proc/net/dev").read_text().splitlines() if "vh1:" in line)
            .split(":")[1]
            .split()[0]
        )

    for _ in range(120):
        before = sent()
        if wait_for(lambda: sent() > before + 500, 0.1, 0.05):
            break
    time.sleep(9)
    whole = int(time.monotonic() - lab.t0)
    lab.cut("h1", None)
    lab.kill("agent-h1")
    for process in list(lab.ranks.values())[each:]:
        process.kill()
    shutil.rmtree(lab.rings("h1"))
    time.sleep(25)
    saved = sum(w["steps"] for w in lab.windows() if w["state"] == "saved")
    return (
        saved >= whole - most_lost,
        f"expected all but the last {most_lost} of the {whole} steps that every rank had ended; got {saved}",
    )
