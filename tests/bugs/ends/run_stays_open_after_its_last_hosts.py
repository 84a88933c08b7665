#!/usr/bin/python3
"""A run that was started by hand stays open until `close`, once the hosts of all its ranks are lost for good.

This limit is inherent. The script checks that the run stays open, and that `close` ends it with all that was saved.
Trigger: the only host goes, with its ranks and its agent. CONTROL=1 loses only the ranks.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 2])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:600")] * 2)
    lab.at(4)
    if not CONTROL:
        lab.kill("agent-h0")
    for rank in lab.ranks.values():
        rank.kill()
        rank.wait()
    has_ended = wait_for(lab.has_ended, 16, 0.5)
    saved = lab.settled()
    if CONTROL:
        return has_ended, f"expected the run to end by itself; ended: {has_ended}, with {saved} steps saved"
    for index in range(3):
        lab.stop(f"aggregator{index}")
    closed = lab.ask("close", lab.run)
    return (not has_ended and closed.returncode == 0 and lab.has_ended() and lab.settled() >= saved > 0,
            f"expected an open run that `close` ends with its {saved} steps; ended by itself: {has_ended}, "
            f"and then with {lab.settled()} steps: {closed.stderr}")


main(test)
