#!/usr/bin/python3
"""After an outage of the stores, the live viewer goes on giving a report, episodes and an order that it made without
the blocks that it could not read.

Promise: W5 (`api/report` equals `report --json`), and journal/bugs/outage_is_told_as_damage.md.
Trigger: the stores pause for about 12 s, before the viewer has copied all of an open run, and the page asks
meanwhile. CONTROL=1 asks nothing until they are back.
Cause: once a poll has failed, KeptLog::read_body throws a plain Error ("the stores stopped answering before they were
read") and not format::Unanswered. So the analyst takes it for damage, and Memo and Orderings keep the result.
"""
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request

from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until

ASKED = ("api/report", "api/episodes", "api/order?order=slowness&ordered=0-3999")


def get(url):
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=120))
    except urllib.error.HTTPError as error:
        return error.read().decode()


def view(stores):
    viewer = subprocess.Popen([stores.laggard.path, "view", "tide", "--cluster", stores.file], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    return viewer.stdout.readline().strip()


def case(laggard):
    stores = Stores(laggard)
    before = descendants()
    stores.play(600)
    wait_until(lambda: stores.listing("run").get("tide", {}).get("records", 0) > 500, 120, "500 blocks")
    kill_descendants(spare=before)
    time.sleep(1)
    url = view(stores)
    for store in stores.processes.values():
        os.kill(store.pid, signal.SIGSTOP)
    wait_until(lambda: "do not answer" in get(url + "api/run")["advice"], 90, "the viewer to notice")
    for path in () if CONTROL else ASKED:
        get(url + path)
    for store in stores.processes.values():
        os.kill(store.pid, signal.SIGCONT)
    wait_until(lambda: "do not answer" not in get(url + "api/run")["advice"], 30, "the stores to be back")
    time.sleep(3)
    fresh = view(stores)
    wrong = [path for path in ASKED if get(url + path) != get(fresh + path)]
    report, true = get(url + "api/report"), json.loads(stores("report", "tide", "--json", must=True).stdout)
    return not wrong and report == true, (
        f"expected a new viewer's answers, and a report of {true['saved_steps']} steps; {wrong} differ, and the report "
        f"has {report['saved_steps']} steps, {len(report['unreadable'])} unreadable stretches and the headline "
        f"{report['headline']!r}")


main(case)
