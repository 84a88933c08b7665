# `srun --exp=A=1` got no trace, and an apostrophe in a script's `--export` spoiled its variable

**Found by** An independent test of the fix for [a script's exports](scripts_srun_with_a_list_of_exports_gets_no_trace.md).

**How it showed** With `--exp`, the ranks had none of Laggard's variables. After `--unbuf`, the program's own `--export` was
rewritten. With `--export="A=it's"` in a script, `A` ended in `,LD_PRELOAD=` and two paths.

**Cause** srun takes any beginning of an option's name that no other shares, and reads an open quote to the list's end.

**Fix** One function completes the names, for `run` and the library. The library's entries now all come before the user's.

**Test** `short_options_and_open_quotes_of_srun.py`, which failed before, and `site_test.cc`.
