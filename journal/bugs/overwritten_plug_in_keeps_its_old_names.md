# An overwritten plug-in keeps its old names

**Found by** an independent test of the clients, by a model.

**How it showed** A program unloaded a library, copied another over it and loaded that. The 4 s of the new `mix` were saved in the
old `advect`, as 8.0 s with an error of 0.5 s.

**Cause** `Program::open` knows a file by its path and inode alone, and keeps its symbols. `cp` keeps the inode. This comes from
reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/overwritten_plug_in_keeps_its_old_names.py`.
