#!/usr/bin/python3
"""A run of 20 s is saved as one of 30 s, if the calendar is set forward by 10 s and the first root later restarts.
All other roles are sound, and know the run's clock all along.

Promise: setting a host's calendar changes no duration (docs/windows.md#how-long-a-tick-is).

Trigger: the calendar of the aggregators' hosts is set forward by under 15 s, and the root is killed and started again.
The control has the same restart, and sets no calendar.

Cause: the aggregator that had started the run's clock put it forward to its calendar after a restart, although rings
had been told that clock.
"""
import os
import struct

from lib.calendars import CALENDAR
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    ahead = os.open("/dev/shm/calendar", os.O_WRONLY | os.O_CREAT)
    os.write(ahead, bytes(8))
    preload = lab.compile("calendar.so", CALENDAR, "-shared", "-fPIC")
    lab.cluster()
    lab.stores()
    for index in range(3):
        lab.aggregator(index, ["env", f"LD_PRELOAD={preload}"])
    for host in ("h0", "h1"):
        lab.agent(host)
    lab.launch([(host, "n:100:200") for host in ("h0", "h1")], {"LAGGARD_WINDOWS": "clock"})
    lab.at(6)
    os.pwrite(ahead, struct.pack("q", 0 if CONTROL else 10 * 10**9), 0)
    lab.at(8)
    lab.restart_root()
    lab.books()
    lab.await_end()
    saved, length = lab.saved_until(), lab.length()
    return 19 < saved < 21 and 19 < length < 21, (
        f"expected a run of 20 s; came {saved:.1f} of {length:.1f} s, with {gap_text(lab.gaps())}")


main(test)
