#!/usr/bin/python3
"""`report` and `diff` give the part of a folded region's time that kept its name as all of it.

Trigger: 1,200 regions across four ranks, whose sizes change halfway, so that each half folds other ones.
CONTROL=1: 960 regions, of which none may be marked.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
each = 240 if CONTROL else 300
random = np.random.default_rng(1)
ns = np.zeros((192, 4, 4 * each))
for rank in range(4):
    ns[:, rank, each * rank:each * (rank + 1)] = random.uniform(1e6, 1e7, each)
ns[96:] *= random.uniform(0.2, 5, 4 * each)
ns = ns.round()
record(ns, [f"r{i}" for i in range(4 * each)], "t.lag")


def named(regions):
    return {region["name"]: region for region in regions if region["name"][0] == "r"}


told = named(lines(must("report", "t.lag", "--json"))[0]["regions"])
short = {name for name, of in told.items() if of["mean_ns"] < 0.999 * ns[:, :, int(name[1:])].mean(1).sum()}
marked = {name for name, of in told.items() if of.get("in_part")}
doubted = {name for name, of in named(lines(must("diff", "t.lag", "t.lag", "--json"))[0]["regions"]).items()
           if of.get("doubtful")}
in_words = must("report", "t.lag", "--top", "1200").stdout.count("(in part)")
verdict(bool(short) != CONTROL and short <= marked == doubted and in_words == len(marked) < len(told) / 2,
        f"marks on the {len(short)} regions that lack time, and on few others",
        f"{len(marked)} in the report's JSON, {in_words} in its table and {len(doubted)} in diff")
