# A module with Laggard calls that was loaded after `MPI_Init` lost its steps, and its added times counted twice

**Found by** An independent test of the libraries.

**How it showed** Twenty steps became 513 ticks, and a run of 7 s had 9 s of work.

**Cause** The MPI library decided once, in `MPI_Init`, that the program was unmodified. So the recorder waited 3 s for a
step, and all time outside regions was sampled work.

**Fix** It looks again at each object that the recording thread loads. If that ends steps, the recorder waits as long as
for any such program. If it also calls `laggard_init`, and nobody asked for the MPI library, that stops timing work and
leaves the end to the program. The first set-up still holds, so the module's options do not count.

**Test** `late_module_loses_steps_and_doubles_time.py`, which failed before, and now also checks the work.
