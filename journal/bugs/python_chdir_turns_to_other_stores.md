# After `os.chdir`, Python looked for an open run on another cluster's stores

**Found by.** An independent test of the operator's tools.

**How it showed.** A run that had been opened with `cluster="cluster.json"` raised `laggard.Error` on healthy stores, once the working folder had another such file.

**Cause.** The file is read again for each new session, by the relative path.

**Fix.** The paths of the file and of its secret are made absolute when it is first read.

**Test.** `tests/bugs/readers/python_chdir_turns_to_other_stores.py`, which fails without the fix.
