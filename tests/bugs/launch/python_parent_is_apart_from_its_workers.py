#!/usr/bin/python3
"""A Python script is rank 0 itself, and spawns the other ranks. It becomes a group of its own.

Promise: A7, with docs/groups.md: ranks are apart if they run different scripts.
Trigger: plain use of the start method `spawn`. CONTROL=1 uses `fork`.
Cause: `digest_of_script` has the script's name for the parent, and nothing for workers that run under `-c`.
"""
# cores: own
from lib.case import verdict
from lib.one_host_jobs import groups_of_python_workers

groups = groups_of_python_workers(first_worker=1)
verdict(len(groups) < 2, "one group", groups)
