# A later job takes the name of a run that has only segments, and its end deletes them

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job's aggregator never started. Its agents put all 200 steps on two stores and exited with 0, and
`runs` listed the run as unfinished. `laggard run` with the same `--run` took that name without a word. Once it had
ended, `close` gave only the later job, and the stores dropped the first run's segments. 5 of 5. That breaks the
promises that a taken name becomes NAME.2, that stores never delete a run, and that a second job cannot displace a
run's segments.

**Cause** `reserve_name` (src/launch/recording.cc) and the stores' RESERVE know only logs and promises, not segments.
`SegmentShelf::sweep` then drops every segment of that name, whoever sealed it.

**Fix** A store promises no name of which it has a segment. The job asks for the list of segments with each request, and
takes the next name if there is one.

**Test** `tests/bugs/stores/later_job_deletes_a_sealed_run.py`.
