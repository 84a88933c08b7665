# A job never saved again once two stores were restored under it

**Found by.** A look at who else can know of [that loss](two_disks_restored_from_backups_unmarked.md).

**How it showed.** `run` said that saving had stopped, for the rest of the job. Only what the rings still held at the
end reached the file.

**Cause.** The old root kept telling the stores of a commit mark that none had, and they committed nothing below it. A
new root would have waited for rows that the agents had freed.

**Fix.** Stores ignore a candidate's mark and take their leader's, even if it is lower. A leader whose mark no store
has begins a new term. A root whose log ends before the steps that the plan has freed saves those as an `out_of_reach`
gap, with the plan's schedule, and goes on.

**Test.** `tests/bugs/stores/two_disks_restored_under_a_live_job.py`, which failed before, and
`LostDisks.ALeaderGoesOnFromWhatIsLeft`.
