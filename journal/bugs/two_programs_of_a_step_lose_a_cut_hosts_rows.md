# Two programs of one step lost a cut-off host's rows

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** None of 150 steps was saved, also after the printed `close`.

**Cause** Both of the host's files had the step's name, so its rank was there twice and neither was adopted.

**Fix** As for [the rows that went into the wrong trace](cut_hosts_rows_go_into_the_next_programs_trace.md).

**Test** `launch/two_programs_of_a_step_lose_a_cut_hosts_rows`.
