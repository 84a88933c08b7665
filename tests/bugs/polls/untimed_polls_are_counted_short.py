#!/usr/bin/python3
"""Polls that go straight to MPI are not counted, so their number must be given as a lower bound.

Trigger: a loop that works between dense polls. With CONTROL=1 it only polls ten times.
"""
import json

from lib.dense_polls import build_loops
from lib.programs import CONTROL, LAGGARD, call, mpirun, run, verdict

build_loops("int main(int c, char** v) { start(&c, &v), %s; return end(); }"
            % ("updates(10)" if CONTROL else "await_untimed(updates)"))
run(["timeout", "60", *mpirun(1), "./app"], OMPI_MCA_mpi_yield_when_idle="0")
sites = [json.loads(line) for line in call([LAGGARD, "calls", "t.lag", "--json"]).stdout.splitlines()]
polls, receives = ([site["calls"] for site in sites if site["region"].startswith(name)]
                   for name in ("MPI_Test", "MPI_Irecv"))
verdict(set(polls) == {10 if CONTROL else None} and receives == [40], "no exact number of polls, 40 receives", sites)
