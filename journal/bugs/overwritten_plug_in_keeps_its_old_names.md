# A plug-in that was written over kept its old names

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** After `dlclose`, `cp` and `dlopen`, 4 s of `mix` went to `advect`.

**Cause** A file was known by its path and inode alone.

**Fix** When code is mapped again, the build id in the process is compared with that of the file as it was read. Our first try failed because elfutils reads that id on first use, by when the file had changed. A file without a build id is told by the time at which it was written.

**Test** `tests/bugs/function_names/overwritten_plug_in_keeps_its_old_names.py`.
