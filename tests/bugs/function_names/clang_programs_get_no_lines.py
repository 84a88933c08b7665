#!/usr/bin/python3
"""A program that clang has built with -g gets no source lines, and its inlined functions are all saved as `main`.

Trigger: plain use: clang -O2 -g. Clang writes no .debug_aranges, without which elfutils' dwfl_getsrc and
dwfl_addrdie find nothing. Nothing says that names are missing. With -gdwarf-aranges the lines come, but inlined
functions still do not, since dwarf_decl_file fails on DWARF 5's file 0. CONTROL=1 adds that flag and -gdwarf-4.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, build, call, mpirun, run, seconds, show, verdict

os.environ["OMPI_CC"] = os.environ["MPICH_CC"] = "clang"
build(
    r"""
#include <mpi.h>
static void advect(void) { burn(0.01); }
static void ice(int rank) { burn(rank == 1 ? 0.02 : 0.002); }
int main(int c, char** v) {
  int rank;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 150; ++step) { advect(); ice(rank); MPI_Barrier(MPI_COMM_WORLD); }
  MPI_Finalize();
}""",
    *["-gdwarf-aranges", "-gdwarf-4"] * CONTROL,
)
print(run([*mpirun(2), "./app"]).stderr)
sums = seconds(1)
show(sums)
regions = json.loads(call([LAGGARD, "info", "t.lag", "--json"]).stdout)["regions"]
lines = [region["source"] for region in regions if region.get("source")]
ice = sums["ice", "work"]
verdict(lines and ice > 1.5, "source lines, and about 3 s in ice", f"{lines}, and {ice:.1f} s")
