#!/usr/bin/python3
"""A process whose static recorder lies in a library is saved as dead, though it exits with 0.

Trigger: the library does not call laggard_finish. It is a plug-in that is unloaded, or else a library of a library,
which comes after the loader in its list and starts the recorder in a constructor. Rank 1 has ten steps fewer than
rank 0, and those are gaps. If it exits with 1 they must be.
CONTROL=1 calls laggard_finish.
"""
from lib.programs import BUILD, CONTROL, RECORDER, WORK, build, run, verdict

build(
    r"""
#include <laggard/laggard.h>
__attribute__((constructor)) static void set_up(void) { laggard_init(atoi(getenv("RANK")), 2); }
void model(void) {
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20 - 10 * laggard_rank(); ++step) {
    laggard_begin(solve); usleep(10000); laggard_end(solve); laggard_step();
  }
  if (laggard_rank() == 1 && atoi(getenv("FAILS"))) exit(1);
  if (atoi(getenv("FINISHES"))) laggard_finish();
}""",
    "-shared", "-fPIC", RECORDER[0], f"{BUILD}/liblaggard.a", "-Wl,--exclude-libs,ALL", out="lib0.so", compiler="cc",
)
for level, (name, callee) in enumerate([("one", "model"), ("two", "one"), ("main", "two")]):
    build(f"int {callee}(void); int {name}(void) {{ {callee}(); return 0; }}", "-L.", f"-l{level}",
          f"-Wl,-rpath,{WORK}", *["-shared", "-fPIC"] * (name != "main"),
          out="linked" if name == "main" else f"lib{level + 1}.so", compiler="cc")
build(
    r"""
#include <dlfcn.h>
int main(void) {
  void* plugin = dlopen("./lib2.so", RTLD_NOW);
  ((void (*)(void))dlsym(plugin, "two"))();
  dlclose(plugin);
}""",
    "-ldl", out="loader", compiler="cc",
)
gaps = {}
for program in "loader", "linked":
    for fails in 0, 1:
        said = run(["sh", "-c", f"for r in 0 1; do RANK=$r ./{program} & done; wait"], out=f"{program}{fails}.lag",
                   FAILS=str(fails), FINISHES=str(int(CONTROL))).stderr
        gaps[program, fails] = int(said.split(" in gaps)")[-2].rsplit("(", 1)[1])
verdict(all(count == fails for (_, fails), count in gaps.items()), "a gap for a failure alone", gaps)
