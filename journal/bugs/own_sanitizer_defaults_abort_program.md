# A sanitized program with its own default options aborts if its script replaces `ASAN_OPTIONS`

**Found by** A reading of the first round of fixes.

**How it showed** The address sanitizer refused to run after a preloaded library.

**Cause** That check has two switches, the variable and `__asan_default_options`. [We set
both](own_asan_options_abort_program.md), and here the user replaces both.

**Still open** The check runs before any constructor of ours. It would pass a library whose path holds `libasan.so`, but
other tools also look for that name. Add `verify_asan_link_order=0` to either, or give `--no-mpi`.

**Test** `own_sanitizer_defaults_abort_program.py`, which is expected to fail.
