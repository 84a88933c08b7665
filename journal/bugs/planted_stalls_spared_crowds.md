# The benchmark of stalls planted on fewer ranks than the manual covers

**Found by.** An independent check of changed tests.

**How it showed.** `bench/planted_stalls.py` planted on a quarter of the ranks at most. Without that limit LAMMPS had
291 of 314 listed.

**Cause.** The limit was added when the misses first showed. They are all in steps in which every rank is several
times slower anyway, and most ranks got a stall on top. A stall is a rise beyond what the group does in that step, and
there the group does it. With at most seven of the sixteen ranks, all 250 of four seeds are listed.

**Fix.** The benchmark plants on up to three quarters again, and the manual gives the lower figure with its reason.
The search is unchanged.

**Test.** `bench/planted_stalls.py --seed 71 --show 9` on LAMMPS's timings prints the misses.
