# `export --each-step` keeps a whole wide block in the temporary folder

**Found by.** An independent test of values, from input to reader.

**How it showed.** 128 steps of 32,768 ranks did not fit in room for 80. At 16,384 steps it would be 170 GB.

**Cause.** The export went through its file block by block, and step by step a wide block has thousands of windows.

**Fix.** It takes 64 at a time.

**Test.** `tests/bugs/readers/each_step_export_fills_tmpdir.py`.
