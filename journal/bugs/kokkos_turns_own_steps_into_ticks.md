# With `--kokkos`, a program's own steps became ticks if its set-up took over 3 s

**Found by** An independent test of the libraries.

**How it showed** Twenty steps were saved as hundreds of ticks.

**Cause** The Kokkos library expected no steps without looking, as the MPI library does, whether the program calls
`laggard_step`.

**Fix** Both use the one test.

**Test** `kokkos_turns_own_steps_into_ticks.py`, which failed before.
