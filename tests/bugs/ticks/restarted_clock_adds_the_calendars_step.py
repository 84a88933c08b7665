#!/usr/bin/python3
"""A run of 36 s is saved as one of 136 s, after the calendar was set forward by 100 s.

An unmodified program runs on three hosts, whose calendars are set forward at 6 s. The agents are then paused for 23 s,
and the aggregators are killed and start again. The trace gets 1,250 empty ticks that are saved and not marked. `info`
says 136 s, and `report` "74% outside any region". All later events are dated 100 s late, and every share of the run is
a quarter of the truth.

Promises: T10 (setting a calendar changes no duration), T8 (no time is lost or doubled), A2.
Trigger: the calendar is set, and later a new root hears no agent for 15 s. CONTROL=1 has the same faults, and sets no
calendar.
Cause: a root that heard nobody for 15 s started the run's clock again from its calendar, and the returning agents
jumped to it.
"""
import signal
import time

from lib.launcher import CONTROL, main, need, send
from lib.calendars import answer, await_ranks, books, gaps, launch, prepare, set_calendar


def scenario(site):
    prepare(site)
    job = launch(site, "600")
    await_ranks()
    time.sleep(6)
    for host in site.hosts:
        set_calendar(host, 0 if CONTROL else 100)
    agents = site.roles("agent")
    need(len(agents) == 3, "the agents did not start")
    send(agents, signal.SIGSTOP)
    send(site.roles("aggregator"), signal.SIGKILL)
    time.sleep(23)
    send(agents, signal.SIGCONT)
    need(job.wait(80) == 0, open("said").read())
    took, report = books(0)[-1][1] - books(0)[0][0], answer(site, "report t.lag")[0]
    return abs(report["wall_ns"] / 1e9 - took) < 1, (
        f"expected a run of {took:.1f} s; came {report['headline']} Gaps: {gaps(site)}")


main(scenario, hosts=3)
