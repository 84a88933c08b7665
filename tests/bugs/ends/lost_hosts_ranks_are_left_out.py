#!/usr/bin/python3
"""A killed job's list of where its ranks were leaves out those of a lost host, without a word.

Trigger: four ranks on two hosts. One host is lost, and the job is then killed. CONTROL=1: no host is lost.
"""
import re
import time

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:600")] * 2 + [("h1", "s:100:600")] * 2)
    lab.at(5)
    if not CONTROL:
        lab.kill("agent-h1")
        time.sleep(8)
    for process in lab.ranks.values():
        process.kill()
    lab.await_end(60)
    said = re.search(r"At the end +(.*)", lab.ask("info", lab.run).stdout)
    told = said[1] if said else ""
    true = "ranks 0-3 died" if CONTROL else "nothing is known of ranks 2-3"
    return true in told, f"expected '{true}'; got '{told}'"


main(test)
