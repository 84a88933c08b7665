# Python raises `laggard.Error` for an absent step or rank that is given as text

**Found by.** An independent test of values, from input to reader.

**How it showed.** `trace["100"]` did not raise the `IndexError` that the manual names.

**Cause.** Text is parsed by the command line's code, whose errors all became `laggard.Error`.

**Fix.** That error is now both, so programs that catch either keep working.

**Test.** `test_python.py::test_absent_steps_and_ranks_in_text_are_index_errors`.
