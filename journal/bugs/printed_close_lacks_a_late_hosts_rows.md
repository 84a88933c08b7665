# The printed `close` left out a late host's rows

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 0 of 30 steps, though every row was on disk.

**Cause** A host that never heard of the launch keeps its rows under another name, and only the first trace's writer
looked for those.

**Fix** `close --rows` finds them by the same rule, and changes no file.

**Test** `launch/printed_close_lacks_a_late_hosts_rows`.
