#!/usr/bin/python3
"""The page for two runs keeps the verdict that it gave while one was live, after that one has finished.

Promise: viewer.md, "With two traces the page gives the verdict of `laggard diff`".
Trigger: no fault. The live run's last step is saved some seconds before its end, as when it then writes its output,
and the verdict is asked for in between. CONTROL=1 does not ask then.
Cause: Pair::diff keeps its answer under the two runs' numbers of steps. Api::report also goes by whether it has ended.
"""
import json
import subprocess
import urllib.request

from lib.stores import CONTROL, PROGRAM, Stores, main, wait_until

LINGERING = PROGRAM.replace("laggard_finish();", 'while (access("go", F_OK)) usleep(10000);\n    laggard_finish();')


def get(url):
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60))


def case(laggard):
    stores = Stores(laggard)
    laggard.start_job("first", ["--out", "../before.lag"], [laggard.build_program(), 4, 640, -1, 5]).wait(60)
    job = stores.start_job([laggard.build_program("lingering", LINGERING), 4, 320, -1, 5])
    wait_until(lambda: stores.saved() == 320, 30, "all steps")
    traces = "before.lag", "tide"
    viewer = subprocess.Popen([laggard.path, "view", *traces, "--cluster", stores.file], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    url = viewer.stdout.readline().strip()
    if not CONTROL:
        get(url + "api/diff")
    open("a/go", "w").close()
    job.wait(60)
    wait_until(lambda: get(url + "b/api/run")["state"] == "finished", 20, "the viewer to see the end")
    page, true = get(url + "api/diff"), json.loads(stores("diff", *traces, "--json", must=True).stdout)
    right = page["verdict"] == true["verdict"] and "did not finish" not in page["text"]
    return right, f"expected {true['verdict']!r}; came {page['verdict']!r}: {page['text']}"


main(case)
