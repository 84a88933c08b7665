# Python's `stragglers()` does not say that its list is incomplete

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** It gave an empty frame where the command said that it had left out twelve periodic episodes.

**Cause.** The binding passed on the episodes alone.

**Fix.** The command's sentences on periodic episodes and limited searches come as warnings.

**Test.** `tests/bugs/readers/python_stragglers_hides_its_limits.py`.
