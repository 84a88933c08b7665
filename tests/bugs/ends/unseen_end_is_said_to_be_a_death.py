#!/usr/bin/python3
"""A rank is killed and reaped before its agent starts, so nobody learns its status. It is said to have died.

Promise: docs/groups.md, a rank has died only if its status says so.
Trigger: the agent starts after the rank's end. With CONTROL=1 the rank has finished by then.
"""
import json
import subprocess

from lib.cluster import CONTROL, main


def test(lab):
    def read(*words):
        return subprocess.run([lab.laggard, *words], capture_output=True, text=True, check=True, cwd=lab.folder).stdout

    def ends_of(trace):
        info = json.loads(read("info", trace, "--json"))
        windows = map(json.loads, read("windows", trace, "--json").splitlines())
        return (info["state"], [some["how"] for some in info["departures"]],
                [window["reason"] for window in windows if window["state"] == "gap"])

    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:60"), ("h1", "s:100:10" if CONTROL else "s:100:10 h:60000:1")],
               {"LAGGARD_WINDOWS": "steps"})
    lab.at(3)
    lab.ranks[1].kill()
    lab.ranks[1].wait()
    lab.agent("h1")
    lab.ranks[0].wait()
    lab.await_end()
    lab.ask("close", lab.run, "--out", lab.folder / "t.lag")
    read("export", "t.lag", "--format", "csv", "--out", "t.csv")
    read("replay", "t.csv", "--out", "again.lag")
    truth = ("finished", ["finished"], []) if CONTROL else ("ended", ["ended"], ["process_ended"])
    came = [ends_of("t.lag"), ends_of("again.lag")]
    said = read("info", "t.lag") + read("report", "t.lag") + read("windows", "t.lag")
    deaths = [line for line in said.splitlines() if "died" in line or "Deaths" in line]
    return (came == [truth, truth] and not deaths and (CONTROL or "rank 1 ended (status unknown)" in said),
            f"expected {truth} in the trace and its replay, and no word of a death; came {came} and {deaths}")


main(test)
