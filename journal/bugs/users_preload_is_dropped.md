# `srun --export=ALL,LD_PRELOAD=LIB` ran the ranks without the library

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** The user's tool was not loaded, and nothing said so. The same held for a list without `ALL`, and for
Open MPI's list and `--tune`.

**Cause** `run` put its libraries into that assignment, but its own LD_PRELOAD in the launcher's environment won.

**Fix** Our names come first in each list, so the user's assignment counts. With `ALL`, where the environment wins, ours
is left out of it. An `-x` in a file of settings is repeated on the command line. `--kokkos` also keeps a user's
`KOKKOS_PROFILE_LIBRARY`.

**Test** `users_preload_is_dropped.py`, `LetsSrunsOptionAssignAVariableOfOurs`, and `test_a_sites_tool_works_beside_us`.
