# A tool that was preloaded into one program of `srun A : B` left the other untraced

**Found by** An independent test of the fixes to `laggard run`.

**How it showed** Only one program's ranks had the MPI library.

**Cause** The fix for the user's LD_PRELOAD took ours out of srun's environment, which all components share.

**Fix** The other components get it in an `--export` of their own.

**Test** `preload_for_one_program_unloads_the_other.py`.
