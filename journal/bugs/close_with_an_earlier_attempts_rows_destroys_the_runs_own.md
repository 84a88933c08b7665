# `close --rows` with an earlier attempt's files ends the run and has its segments deleted

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A hand-started attempt reached no store, so its agents wrote to the default `RUN.rows`. The
name was free, and the retry used the same cluster file. Its aggregator died, and all its rows were sealed on the
stores. The manual's `close RUN --cluster FILE --rows RUN.rows` said "closed, with the kept rows of 2 ranks", with
status 0 and no warning. The run ended as interrupted after 16 to 40 of 500 steps, with no mark, and the stores deleted
its six segments. A plain `close` would have saved all 500. 5 of 5. docs/stores.md promises a refusal, and
docs/cluster.md that sealed rows outlast an aggregator. If the retry has ended, the same command gives the retry's
trace with status 0.

**Cause** The old files have no identity. `add_from_stores` (src/salvage/completion.cc) fetches nothing since they have
every rank's end. `drop_other_jobs` keeps given strangers "so that whoever gave the wrong ones is told", but nobody
tells: `are_of_all_ranks` makes `covers_all_` true, the leaves refuse the rings, and the root's end makes the stores
sweep.

**Fix** Rings that were opened outside the log's span are left out, whoever gave them, and `close` refuses if all that
were given are such. Rows of roles that were started by hand no longer keep it from fetching the stores' segments.

**Test** `tests/bugs/salvage/close_with_an_earlier_attempts_rows_destroys_the_runs_own.py`.
