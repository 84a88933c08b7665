# `diff` called the very same work 58% faster

**Found by** An independent test of the answers.

**How it showed** A had waits. B had none, and had lost its steps' lists.

**Cause** Only B was measured by its busiest rank's work.

**Fix** If one run needs that measure, both get it.

**Test** `tests/bugs/diff/diff_mixes_two_measures.py`.
