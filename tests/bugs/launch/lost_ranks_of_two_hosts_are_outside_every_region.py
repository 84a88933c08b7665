#!/usr/bin/python3
"""In a job of two hosts, the second is lost while its ranks are in `solve`, where they spend all their time. `run`,
`info` and `report` say that at the end they are outside every region, and not that nothing is known of them.

Promise: docs/groups.md, the list "names the ranks of which nothing is known, such as a lost host's".
Trigger: n1, which has two stores, is lost, and the job is cancelled. CONTROL=1 has a third host.
Cause: the rows in WORK/heard are sealed as those of running processes, with an empty place, which reads as no region.
"""
import re

from lib.batch_jobs import lose_second_host
from lib.launcher import CONTROL, STEPPER, main, need


def scenario(site):
    sleep = "usleep(1000 * atoi(argv[2]));"
    site.build("stepper", STEPPER.replace(sleep, f"laggard_begin(region); {sleep} laggard_end(region);"))
    lose_second_host(site, 3 if CONTROL else 2)
    info = site.must("$L info t.lag")
    place = re.search("^At the end +(.*)", info, re.MULTILINE)
    need(place, "the trace names no places")
    length = float(re.search(r"^Time +([\d.]+) s", info, re.MULTILINE)[1])
    death = float(re.search(r"^Deaths .* 0:([\d.]+)", info, re.MULTILINE)[1])
    return ("2-3 are outside" not in place[1] and length < death + 2,
            f"expected ranks 2-3 in `solve`, or unknown, and an end at {death} s; came: {place[1]}, and {length} s")


main(scenario, hosts=3)
