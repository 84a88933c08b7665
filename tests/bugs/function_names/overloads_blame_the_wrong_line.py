#!/usr/bin/python3
"""The report sends the user to the line of a balanced function, if the slow one is an overload of the same name.

Trigger: plain C++. advance(Ocean&) takes 30 ms on both ranks, and advance(Ice&) 10 ms on rank 1 alone. The finding
is "rank 1 took 34% longer in advance (ocean.cc:2)", where no rank is slower. Nothing says that two functions were
merged.
CONTROL=1 gives the second function another name.
"""
import json
import re

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, tool, verdict

build(
    r"""
#include <mpi.h>
struct Ocean {}; struct Ice {};
#define BURN(s) volatile double x = 1; for (double e = now() + s; now() < e;) for (int i = 0; i < 3000; ++i) x = x * 1.1
#line 1 "ocean.cc"
__attribute__((noipa)) void advance(Ocean&, double s) {
  BURN(s); }
#line 1 "ice.cc"
__attribute__((noipa)) void NAME(Ice&, double s) {
  BURN(s); }
#line 1 "main.cc"
int main() {
  int rank; Ocean ocean; Ice ice;
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) {
    advance(ocean, 0.03); MPI_Barrier(MPI_COMM_WORLD);
    NAME(ice, 0.01 * rank); MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}""",
    "-DNAME=" + ("freeze" if CONTROL else "advance"),
    compiler=tool("mpicxx"),
    suffix=".cc",
)
said = run([*mpirun(2), "./app"]).stderr
print(said)
finding = re.search(r"- Overloaded: rank 1 (.*?) Fixing", " ".join(said.split()))
# A finding takes its line from its region. Where others take the cores, the report may name only that.
regions = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["regions"]
[source] = [of.get("source", "") for of in regions if of["name"] == ("freeze" if CONTROL else "advance")]
told = f"{source}; {finding[1] if finding else 'no finding'}"
verdict("ocean.cc" not in told, "the line in ice.cc, or none", told)
