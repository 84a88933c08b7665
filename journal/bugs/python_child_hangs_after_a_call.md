# A forked Python worker could hang in its first call on a trace file

**Found by.** An independent test of the readers.

**How it showed.** Within three forks if a thread of the parent was reading, and in about one of 200 forks just after a call.

**Cause.** The child inherited the locks of the parent's workers, and of the call that was under way.

**Fix.** A fork waits for the library's calls. A child whose parent had started workers runs its loops itself. It had no workers before either, since threads are not inherited.

**Test.** `tests/bugs/readers/python_child_hangs_after_a_call.py`, which fails without the fix.
