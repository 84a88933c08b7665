#!/usr/bin/python3
"""`export --each-step` of a wide block keeps all of its steps under TMPDIR, not 64.

Trigger: 32,768 ranks and 40 regions on the budget's fifth rung, as CSV or JSON Lines. The whole block, which may
have 16,384 steps (170 GB), is written to a temporary file before the first value comes out. Here it has 128, and
files are limited to the size of 80. The control selects 64 of the steps. Needs 0.9 GB in the temporary folder.
"""
import resource
import subprocess

from lib.values import CONTROL, LAGGARD, folder, lines, must, verdict

folder()
must(
    "simulate",
    "--pattern",
    "noisy",
    "--no-counts",
    "--ranks",
    32768,
    "--steps",
    128,
    "--budget",
    "45kB",
    "--ring-rows",
    300,
    "--out",
    "t.lag",
)
assert [(w["state"], w["steps"]) for w in lines(must("windows", "t.lag", "--json"))] == [("saved", 128)]
most = 80 * 32768 * 40 * 8
export = subprocess.Popen(
    [LAGGARD, "export", "t.lag", "--each-step", "--steps", "0-63" if CONTROL else "0-127"],
    stdout=subprocess.PIPE,
    text=True,
    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (most, most)),
)
export.stdout.readline()
first = export.stdout.readline()
export.kill()
status = export.wait()
verdict(bool(first), "values, with temporary room for 80 steps", "values" if first else f"none, and status {status}")
