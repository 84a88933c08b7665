# Launches raced for a cut-off host's rows

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** Some of 24 traces had only gaps, also after the printed `close`.

**Cause** Each launch read all stray files, and gave up on its own if another launch had just removed one.

**Fix** A file that cannot be read is passed over alone.

**Test** `launch/launches_race_for_a_cut_hosts_rows`.
