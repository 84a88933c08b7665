#!/usr/bin/python3
"""A process that exits with 1 is saved as finished, if its static recorder lies in a plug-in that began before `main`.

Trigger: a library's constructor loads and starts the plug-in. CONTROL=1 does that in `main`. The main thread
exits, and in a second run another.
"""
from lib.programs import BUILD, CONTROL, RECORDER, WORK, build, run, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <pthread.h>
static void* fail(void* unused) { exit(1); }
__attribute__((constructor)) static void set_up(void) { laggard_init(atoi(getenv("RANK")), 2); }
void model(void) {
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20 - 10 * laggard_rank(); ++step) {
    laggard_begin(solve); usleep(10000); laggard_end(solve); laggard_step();
  }
  pthread_t other;
  if (laggard_rank() == 1 && atoi(getenv("ON_THREAD"))) pthread_create(&other, 0, fail, 0), pthread_join(other, 0);
  if (laggard_rank() == 1) fail(0);
  laggard_finish();
}""",
    "-shared", "-fPIC", "-pthread", RECORDER[0], f"{BUILD}/liblaggard.a", "-Wl,--exclude-libs,ALL",
    out="plugin.so", compiler="cc",
)
build(
    r"""
#include <dlfcn.h>
static void* load(void) { return dlopen("./plugin.so", RTLD_NOW); }
__attribute__((constructor)) static void set_up(void) { if (EARLY) load(); }
void start(void) { ((void (*)(void))dlsym(load(), "model"))(); }""",
    f"-DEARLY={int(not CONTROL)}", "-shared", "-fPIC", "-ldl", out="host.so", compiler="cc",
)
build("void start(void); int main(void) { start(); }", f"{WORK}/host.so", compiler="cc")
said = [run(["sh", "-c", "for r in 0 1; do RANK=$r ./app & done; wait"], out=f"{on_thread}.lag",
            ON_THREAD=str(on_thread)).stderr for on_thread in (0, 1)]
verdict(all("(1 in gaps)" in text for text in said), "a gap where rank 1 failed",
        [text.splitlines()[-1] for text in said])
