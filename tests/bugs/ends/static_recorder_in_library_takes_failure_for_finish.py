#!/usr/bin/python3
"""A rank that fails with exit(1) is saved as having finished, if a library's constructor started the static
recorder.

Trigger: liblaggard.a lies in a shared library of the program, whose constructor (or a C++ global) calls
laggard_init.
CONTROL=1 calls laggard_init from main.
"""
from lib.programs import BUILD, CONTROL, SOURCE, WORK, build, run, verdict

build(
    r"""
#include <laggard/laggard.h>
__attribute__((constructor)) static void set_up(void) { if (getenv("EARLY")) laggard_init(atoi(getenv("RANK")), 2); }
void model(void) {
  laggard_init(atoi(getenv("RANK")), 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    laggard_begin(solve);
    burn(0.01);
    if (step == 10 && laggard_rank() == 1) exit(1);
    burn(0.01);
    laggard_end(solve);
    laggard_step();
  }
}""",
    "-shared",
    "-fPIC",
    f"-I{SOURCE}/include",
    f"{BUILD}/liblaggard.a",
    "-Wl,--exclude-libs,ALL",
    out="libmodel.so",
    compiler="cc",
)
build("void model(void); int main(void) { model(); }", "-L.", "-lmodel", f"-Wl,-rpath,{WORK}", compiler="cc")
early = "" if CONTROL else "EARLY=1"
script = f"for r in 0 1; do {early} RANK=$r ./app & done; wait"
done = run(["sh", "-c", script])
print(done.stderr)
last = [line for line in done.stderr.splitlines() if "wrote" in line][-1]
verdict("20 steps (1 in gaps)" in last and "rank 1 died in solve" in " ".join(done.stderr.split()),
        "rank 1's failure to be a death, and its step a gap", last)
