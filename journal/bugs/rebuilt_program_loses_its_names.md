# A rebuilt program loses its names

**Found by** an independent test of the clients, by a model.

**How it showed** A program was rebuilt while it ran, and then its agent was killed. All later time was saved under the file's
name, so a function's 6.2 s read as 3.9 s with a stated error of 0.5 s. `report` did say that the file could not be read.

**Cause** `Program::open` falls back on `/proc/PID/exe`. But `add_module` places a file by the number of entries, which has not
grown since the rebuilt file was tried, so the two overlap and elfutils refuses the right one. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/rebuilt_program_loses_its_names.py`.
