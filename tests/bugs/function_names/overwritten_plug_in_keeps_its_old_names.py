#!/usr/bin/python3
"""A plug-in is unloaded, overwritten by `cp` and loaded again. All its time goes to the functions of the old file.

Promise: M8, a rank's total in a sampled function is within `sampling_error_ns`.
Trigger: the new file has the old one's inode, with and without a build id.
The control removes the old file first.
Cause: a file was known by its path and inode alone.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(r"""
#include <dlfcn.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int phase = 1; phase <= 2; ++phase) {
    if (system(argv[phase]) != 0) return 1;
    void* library = dlopen("./kernel.so", RTLD_NOW);
    void (*kernel)(void) = dlsym(library, "kernel");
    for (double end = now() + 4; now() < end;) { kernel(); MPI_Barrier(MPI_COMM_WORLD); }
    dlclose(library);
  }
  MPI_Finalize();
}""")
copy = "cp --remove-destination" if CONTROL else "cp"
came = {}
for build_id in ("sha1", "none"):
    for name in ("advect", "mix"):
        build(f"""__attribute__((noipa)) void {name}(void) {{ burn(0.01); }}
void kernel(void) {{ {name}(); asm(""); }}""", "-shared", "-fPIC", f"-Wl,--build-id={build_id}", out=name,
              compiler="cc")
    run([*mpirun(1), "./app", f"{copy} advect kernel.so", f"{copy} mix kernel.so"], out=f"{build_id}.lag")
    show(sums := seconds(0, f"{build_id}.lag"))
    came[build_id] = round(sums["advect", "work"], 2), round(sums["mix", "work"], 2)
verdict(all(advect < 6 and mix > 2 for advect, mix in came.values()), "4 s in advect and 4 s in mix", came)
