#!/usr/bin/python3
"""A program that empties the folder of `--out` while it runs takes the job's stores with it, and so its saved windows.

Trigger: `rm -rf out/*` once a window is saved. CONTROL=1 removes nothing.
"""
# cores: own
from lib.case import verdict
from lib.one_host_jobs import steps_saved_despite

steps = steps_saved_despite("until rm -rf out/*; do :; done")
verdict(steps == 200, "200 steps", steps)
