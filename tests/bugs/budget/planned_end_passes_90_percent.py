#!/usr/bin/python3
"""A run of exactly the planned length takes up to all of its budget, where the manual says 90%.

Trigger: any run that is over budget and ends as planned. The control plans for twice the length.
"""
import os

from lib.values import CONTROL, folder, must, verdict

folder()
must(
    "simulate",
    "--pattern",
    "noisy",
    "--ranks",
    2048,
    "--steps",
    256,
    "--budget",
    "1MB",
    "--out",
    "t.lag",
    "--expected-steps",
    512 if CONTROL else 256,
)
size = os.path.getsize("t.lag")
verdict(size <= 900_000, "at most 900000 bytes of a budget of 1 MB", size)
