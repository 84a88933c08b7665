#!/usr/bin/python3
"""A program that deletes all `*.log` below `--out` takes the logs of the job's stores, and its saved windows.

Trigger: `find out -name "*.log" -delete` once a window is saved. CONTROL=1 removes nothing.
"""
# cores: own
from lib.case import verdict
from lib.one_host_jobs import steps_saved_despite

steps = steps_saved_despite("find out -name '*.log' -delete")
verdict(steps == 200, "200 steps", steps)
