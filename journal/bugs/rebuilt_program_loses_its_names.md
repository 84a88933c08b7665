# A rebuilt program lost its names

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** The program was rebuilt in mid-run and the agent replaced. Of 10 s in `advect`, 2.6 s had that name.

**Cause** A file was given its addresses by the number of entries in a table that the right file did not add to, so it lay over the rebuilt one.

**Fix** It goes by the number of files that have been read.

**Test** `tests/bugs/function_names/rebuilt_program_loses_its_names.py`.
