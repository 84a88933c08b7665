#!/usr/bin/python3
"""A partition that is balanced by cells plus particles gets a sound host called slow, and particles that cost nothing.

What happens: on every rank, one region takes 2 us a cell and 200 ns a particle, and both are counted. The particles
lie on one host, so the partitioner gave it half the cells. The report says "Slow host with less work: n0 had 0.5 times
the cells, and took 4.1 us for each against 2.1 us". The exported model has a particle at 0 ns, and that host's speeds
at 0.59. Weights from it ignore the particles, and keep half of the host idle once they have moved on.

Promise: docs/counts.md. "`slower` means slower for each unit that you count", and `unit_ns` is "the time that one unit
adds to a step", zero only "if the ranks' numbers are too even to show it".

Trigger: the ranks that have much of one count have few of another, in one region. That is what any weighted balancer
makes, also one that follows the exported costs. With CONTROL=1 the particles have a region of their own.

Cause: ranks with far fewer cells have no say in a cell's cost, since a balancer may have relieved slow ones. They then
had none in any later count's either.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import costs, counted_trace

cells, particles = np.random.default_rng(1).integers(19_000, 21_000, 64), np.zeros(64)
cells[:8], particles[:8] = 10_000, 100_000
fluid, push = np.ones((200, 64)) * cells * 2e-3, np.ones((200, 64)) * particles * 2e-4
work = np.stack([fluid, push] if CONTROL else [fluid + push, np.full((200, 64), 2.0)], axis=2)
trace = counted_trace(work, ["advance", "push" if CONTROL else "diagnose"], {"cells": cells, "particles": particles})
blamed = [of["text"] for of in report(trace)["findings"] if of["kind"] == "slow_host"]
model = costs(trace)[0]
each, least = model["unit_ns"]["particles"], min(model["speeds"])
verdict(bool(blamed) or not 150 < each < 250 or least < 0.9, "no slow host, about 200 ns a particle, and speeds near 1",
        f"{blamed}, {each:.0f} ns, and speeds from {least}")
