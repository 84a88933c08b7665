#!/usr/bin/python3
"""In a small budget, ranks that finished early are listed a second time, and readers subtract them twice.

Trigger: no fault. Of 240 ranks, the odd ones below 160 finish after 10 steps, and the even ones after 40.
CONTROL=1 has the default budget.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--block-steps", 16, *([] if CONTROL else ["--budget", "200kB", "--expected-steps", 80])])
    lab.roles_for("h0")
    steps = [80 if rank >= 160 else 10 if rank % 2 else 40 for rank in range(240)]
    lab.launch([("h0", f"s:100:{count}") for count in steps], {"LAGGARD_WINDOWS": "steps"}, delay=3)
    lab.books()
    lab.await_end()
    listed = [
        (sum(run["count"] for run in left["ranks"]), left["step"])
        for left in lab.lines("info", lab.run)[0]["departures"]
    ]
    report = lab.ask("report", lab.run)
    print(report.stdout[:300], report.stderr)
    return (
        listed == [(80, 10), (80, 40)] and report.returncode == 0,
        f"expected 80 ranks to leave at step 10 and 80 at 40; got {listed}, and status {report.returncode} of report",
    )


main(test)
