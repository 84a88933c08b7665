"""Runs commands and background children, in a private network if need be."""
import contextlib
import json
import os
import subprocess
import sys

import lib.case
from lib.case import CONTROL, LAGGARD, give_up  # noqa: F401


def laggard():
    return LAGGARD


def until(holds, seconds):
    return lib.case.until(holds, seconds, 0.2)


def verdict(shown, text):
    print(("BUG: " if shown else "ok: ") + text)
    sys.exit(1 if shown else 0)


def folder():
    return contextlib.nullcontext(lib.case.new_folder())


def run(*words, timeout=80, **more):
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=timeout, **more)


def must(*words, **more):
    done = run(*words, **more)
    if done.returncode != 0:
        give_up(f"{words[:2]} gave {done.returncode}: {done.stderr[-400:]}")
    return done.stdout


def report(trace, *flags):
    return json.loads(must(laggard(), "report", "--json", trace, *flags))


def enter_private_network():
    """Starts this script again with a network, mounts and a host name of its own."""
    if os.environ.get("IN_PRIVATE_NETWORK") != "1":
        if run("unshare", "-nmu", "true").returncode != 0:
            give_up("this needs the right to make namespaces")
        os.execvpe("unshare", ["unshare", "-nmu", sys.executable, *sys.argv], os.environ | {"IN_PRIVATE_NETWORK": "1"})
    must("ip", "link", "set", "lo", "up")


def lay_over(path, text, where):
    """Only after enter_private_network()."""
    own = os.path.join(where, os.path.basename(path))
    with open(own, "w") as file:
        file.write(text)
    must("mount", "--bind", own, path)


class Children:
    def __enter__(self):
        self.all = []
        return self

    def start(self, *words, log=os.devnull, **more):
        self.all.append(
            subprocess.Popen([str(word) for word in words], stdout=open(log, "a"), stderr=subprocess.STDOUT, **more)
        )
        return self.all[-1]

    def __exit__(self, *_):
        for child in self.all:
            child.kill()
            child.wait()
