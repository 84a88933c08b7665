# If a script's `srun A : B` preloaded a tool into B alone, A was not traced

**Found by** An independent test of the second round of fixes.

**How it showed** A's ranks lacked the MPI library.

**Cause** [The fix for a script's `srun`](scripts_srun_drops_users_preload.md) took our libraries from all components,
and gave them back to one.

**Fix** In such a step every `--export` with `ALL` gets them, and so does the default for a component without one.

**Test** `scripts_coupled_srun_loses_a_program.py`, which failed before.
