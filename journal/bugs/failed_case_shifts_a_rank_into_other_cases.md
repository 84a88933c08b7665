# A failed case shifted one rank into the other cases' traces

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** Each task of an `srun` ran three cases without MPI, and one rank's first failed before it recorded.
Its second and third were saved in the traces of the first and second.

**Cause** Under one name, a ring folder joined the first launch that lacked its ranks.

**Fix** It does not if several ranks of that launch had one command and have ended, and their hosts have gone on to the
folder's command. The coordinator waits 1.5 s to see that. The ranks are still shifted if the cases share a command, if
the failed rank does not wait for the others, or if it shares their host. It then looks like [a late rank with its own
arguments](rounds_of_a_wrapper_are_saved_crosswise.md).

**Test** `launch/failed_case_shifts_a_rank_into_other_cases`.
