# Hosts with their own commands and names for the master split a torchrun job

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Two traces without a step, where release 1.4.0 saves all.

**Cause** Masters were compared by their spelling, once the commands differed.

**Fix** The coordinator finds [which of the job's hosts each name stands for](../launches-of-one-name.md).
Commands count only where it finds none.

**Test** `launch/hosts_with_own_commands_split_a_torchrun_job`, and `evidence_test.cc`.
