# A script's `srun --export=ALL,LD_PRELOAD=LIB` lost LIB

**Found by** An independent test of `laggard run`.

**How it showed** The ranks ran without it, and nothing said so. The same held behind `timeout`.

**Cause** With `ALL`, srun's environment overrides the option, and `run` puts `LD_PRELOAD` there. It [mended
that](users_preload_is_dropped.md) only for an `srun` that was the command itself.

**Fix** The preloaded library is loaded into srun too. There it moves our libraries from the variable into the option. A
stand-in for `srun` on the `PATH` was rejected, since scripts also call it by its full path.

**Test** `scripts_srun_drops_users_preload.py`, which failed before.
