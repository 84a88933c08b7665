#!/usr/bin/python3
"""One large MPI_Allreduce takes over a quarter of the run, and no finding names it.

One kept trace is of ROMS with floats, in steps that end at MPI_Allreduce, and has no calls or bytes. Even the last rank
to arrive spends 22% of the run in that call. The other is of a small program that reduces 19 MB in each of its steps.

Promise: the report says what to fix (docs/reading.md).
Trigger: plain use. With CONTROL=1 it is enough that the headline names the call.
Cause: only differences between ranks made findings.
"""
from lib.answers import CONTROL, kept, report, verdict

came = []
for name in "roms_floats", "large_collective":
    answer = report(kept(name))
    part = next(of for of in answer["account"] if of["part"] == "communication")
    first = answer["findings"][0] if answer["findings"] else {}
    is_named = first.get("kind") == "communication" and first["region"].startswith("MPI_Allreduce")
    if CONTROL:
        came.append("MPI_Allreduce" in " ".join([answer["headline"], *answer["notes"]]))
    else:
        came.append(is_named and part["least_ns"] > 0.15 * answer["wall_ns"]
                    and (name == "roms_floats" or "100 calls there, with 19.2 MB each" in first["text"]))
verdict(not all(came), "a first finding of communication in both, which is sure of 15% of the run", came)
