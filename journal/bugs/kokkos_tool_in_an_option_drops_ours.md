# A Kokkos tool in a launcher's option took the place of ours

**Found by** A reading of the first round of fixes.

**How it showed** With `--kokkos` and `srun --export=ALL,KOKKOS_TOOLS_LIBS=X`, that variable lacked our library and
`KOKKOS_PROFILE_LIBRARY` lacked X. The same held for `-x` and `-genv`.

**Cause** `run` read the user's tools only from its own environment.

**Fix** It also reads the command's options, and gives both variables one list. Kokkos itself loads only the first tool
of a list, and `run` now says so if that is not ours.

**Test** `kokkos_tool_in_an_option_drops_ours.py`, which failed before.
