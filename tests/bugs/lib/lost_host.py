"""A job under `laggard run` that loses a host with 4 of its 20 ranks. The others end all their steps, and finish."""
import json
import time
from pathlib import Path

from lib.case import require
from lib.stress import LAGGARD, network, run, sh

STEPS = 600
STEPS_A_SECOND = 20
CLUSTER = ["--cluster", "job.work/cluster.json"]


class Job:
    def __init__(self, lost_phases=f"50:{STEPS}"):
        self.hosts = network("head", "s0", "s1", "s2", "n0", "lost")
        self.process = run(self.hosts, "job", {"n0": f"processes 0 16 20 40 50:{STEPS}",
                                               "lost": f"processes 16 4 20 40 {lost_phases}"}, ["s0", "s1", "s2"])
        require(lambda: self.hosts["lost"].processes("processes"), 30, "the ranks")
        self.began = time.monotonic()
        require(lambda: self.hosts["head"].lines("windows", *CLUSTER), 30, "a saved block")

    def step(self):
        """About the one that the ranks are in."""
        return int((time.monotonic() - self.began) * STEPS_A_SECOND)

    def lose_host(self):
        self.lost_at = self.step()
        self.hosts["lost"].take_away()

    def said(self):
        self.process.wait(150)
        return " ".join(Path("job.log").read_text().split())

    def judge(self, trace, reason, gap_end, most_beyond):
        """The trace must have one gap, which names the lost ranks. It begins with the steps that their host had not
        sent, and reaches as far as they can have got, which is `gap_end`."""
        hung = "may have hung" in self.said() + " ".join(sh(LAGGARD, "report", trace).split())
        windows = list(map(json.loads, sh(LAGGARD, "windows", trace, "--json").splitlines()))
        gaps = [w for w in windows if w["state"] == "gap"]
        first, steps = min((gap["first_step"] for gap in gaps), default=0), sum(gap["steps"] for gap in gaps)
        right = (sum(w["steps"] for w in windows) == STEPS and not hung
                 and all((gap["reason"], gap["missing_ranks"]) == (reason, [{"first": 16, "count": 4}]) for gap in gaps)
                 and self.lost_at - 2 * STEPS_A_SECOND <= first <= self.lost_at + 10
                 and gap_end - 10 <= first + steps <= gap_end + most_beyond)
        return right, (f"expected a gap ({reason}) from about step {self.lost_at} to {gap_end}; came {first} to "
                       f"{first + steps} ({', '.join({gap['reason'] for gap in gaps})}) in {len(gaps)} parts"
                       f"{', and ranks may have hung' * hung}")
