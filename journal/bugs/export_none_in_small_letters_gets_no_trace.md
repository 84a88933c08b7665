# `--export=none` in small letters got no trace

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** `run` said that no process had recorded.

**Cause** It compared the whole value with `NONE`. srun compares each entry without case, and reads no further than that
one (`_build_user_env`).

**Fix** The value is read as srun reads it, also for `ALL`.

**Test** `export_none_in_small_letters_gets_no_trace.py`, and `AddsToWhatSrunExportsAndLeavesTheProgramsOptionsAlone`.
