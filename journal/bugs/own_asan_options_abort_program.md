# A sanitized program aborted under `run` if its script set `ASAN_OPTIONS`

**Found by** An independent test of the libraries.

**How it showed** The address sanitizer refused to run after a preloaded library.

**Cause** `run` turned that check off only in the variable.

**Fix** The preloaded library also defines `__asan_default_options`. A program that has that function itself, and whose
script replaces the variable too, is still refused.

**Test** `own_asan_options_abort_program.py`, and `test_a_sanitized_program_starts_whatever_its_options`.
