# Once most ranks have finished, the rest of the run counts in no exported speed

**Found by** an independent test of the readers, by a model.

**How it showed** Five of eight ranks finish after 70 steps of 200. From then on rank 1 takes twice as long for the same cells. Its exported speed is 1.0, where its steps give 0.61.

**Cause** `common_planes` drops all planes after most ranks have left, up to three quarters of the run, for the speeds as well as the fit. It was meant for a final output. This comes from reading the code.

**Fix** The speeds use every plane in which the remaining ranks still count, but for the run's last. The fit still uses the common planes.

**Test** `tests/bugs/counts/speeds_stop_where_most_ranks_end.py`.
