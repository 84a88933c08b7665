# Jobs that recorded nothing used up the stores' 10,000 runs

**Found by** a second independent test of the operator's tools.

**How it showed** The stores took no more runs, while `runs` listed none.

**Cause** A reserved name counted as a run, and is never given back.

**Fix** Only runs with records count. Names have a limit of their own, 30,000, at which `runs` says which files to
remove. To give names back would be the stores' first deletion, and a job may record hours after it has reserved one.

**Test** `tests/bugs/stores/unused_names_fill_the_stores.py`.
