# A module that was loaded lazily with `RTLD_DEEPBIND` was not timed

**Found by** An independent test of the libraries.

**How it showed** Its waits were saved as work.

**Cause** Its references were left to the loader, which looks in the module's own libraries first.

**Fix** A lazy reference gets its wrapper at once if both orders of search lead to the same MPI.

**Test** `lazy_deepbind_module_is_untimed.py`.
