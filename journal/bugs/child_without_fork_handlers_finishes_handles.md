# A child of _Fork, vfork or clone that calls exit(0) finishes its parent's handles, whose later rows are lost

- **Found by** an independent test of the recorder, by a model.
- **How it showed.** The trace was finished with 20 steps of 100. The release saves all.
- **Cause.** The exit handler for handles tells a child only by pthread_atfork.
- **Fix.** Only the process that opened the handles finishes them. The bug was in no release.
- **Test.** `tests/bugs/in_process/child_without_fork_handlers_finishes_handles.py`
