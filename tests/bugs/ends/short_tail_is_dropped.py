#!/usr/bin/python3
"""Work of under 5 ms between the last step and MPI_Finalize is nowhere in the trace.

Trigger: ten steps of 1 ms, and then 3 ms of output. CONTROL=1 makes that 200 ms.
"""
import json
import subprocess

from lib.case import LAGGARD
from lib.programs import CONTROL, build, figures, mpirun, run, seconds, verdict

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  MPI_Init(&c, &v);
  double begun = now();
  for (int step = 0; step < 10; ++step) burn(0.001), MPI_Pcontrol(1);
  burn(atof(v[1]));
  double all = now() - begun;
  MPI_Finalize();
  printf("= all %f\n", all);
}"""
)
whole = figures(run([*mpirun(1), "./app", "0.2" if CONTROL else "0.003"]).stdout)["all"]
info = json.loads(subprocess.run([LAGGARD, "info", "t.lag", "--json"], capture_output=True, check=True).stdout)
saved = sum(seconds(0).values()) + sum(tail["sum_ns"] for tail in info["tails"]) / 1e9
verdict(saved > whole - 0.001, f"{whole * 1e3:.1f} ms in the trace", f"{saved * 1e3:.1f} ms")
