#!/usr/bin/python3
"""A CSV file with the regions `other work` and `MPI_...` replays as a trace that "release 1.1 or 1.2 sampled".

Promises: the ten slowest are exact (B5), and an export replays (P6). Every export of a `run --mpi` has those names.
    Its own, exact regions then get an error of all of a rank's work, and `diff` doubts each change in them.
Trigger: those two names. With CONTROL=1 the first is `other`.
Cause: with_earlier_samples_marked() takes a block without at_top for an earlier release's, and rows that are handed in
    never set that.
"""
import json

from lib.values import CONTROL, folder, lines, must, verdict

folder()
with open("t.csv", "w") as file:
    file.write("step,rank,region,kind,time_ms\n")
    for step in range(50):
        for rank in range(4):
            file.write(f"{step},{rank},advect,work,{10 + rank}\n{step},{rank},MPI_Allreduce,wait,{4 - rank}\n")
            file.write(f"{step},{rank},{'other' if CONTROL else 'other work'},work,1\n")
must("replay", "t.csv", "--out", "t.lag")
old = json.loads(must("info", "t.lag", "--json").stdout).get("unstated_sampling_errors")
error = lines(must("slowest", "t.lag", "--steps", 5, "--regions", "advect", "--json"))[0].get("error_ns", 0)
verdict(not old and not error, "exact lists", f"unstated_sampling_errors {old}, and 13 ms within {error / 1e6} ms")
