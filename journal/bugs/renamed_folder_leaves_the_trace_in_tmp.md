# A script that renames its output folder leaves the trace among the node's temporary files

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** With `--out out/t.lag`, a script ran `srun` and then `mv out done`. The trace was in neither folder
but in the node's temporary folder, which a site clears after the job, and the printed `close` failed. It showed in 5 of
6 jobs with 30 steps, and seldom with 10. It also hits a launch in the middle of a script. With 0.2 s between the two
commands the folder is made again, as docs/running.md promises.

**Cause** Only a store that has yet to write makes the folder again. If the run's end is on the stores by then,
`TraceWriter::write_file` finds no folder, and takes that for a failed disk.

**Fix** The writer makes the folder, and starts again, up to twice, if that or its draft vanishes meanwhile. Making it only once still failed in the second job.

**Test** `launch/renamed_folder_leaves_the_trace_in_tmp`.
