#!/usr/bin/python3
"""Workers that Python's multiprocessing spawns, as PyTorch's does, each become a group, so none is overloaded.

Promise: A7, with docs/groups.md: ranks are apart if they run different scripts.
Trigger: plain use of the start method `spawn`. CONTROL=1 uses `fork`.
Cause: `digest_of_script` takes the text after `-c` for a script's name, and that holds each worker's own descriptor.
"""
# cores: own
from lib.case import verdict
from lib.one_host_jobs import groups_of_python_workers

groups = groups_of_python_workers(first_worker=0)
verdict(len(groups) < 2, "one group", groups)
