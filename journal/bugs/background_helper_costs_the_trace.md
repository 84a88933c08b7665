# A program lost its trace if its ranks started helpers that record

**Found by** An independent test of the fix for [launches of one name](launches_of_one_name_mix.md), which caused it.

**How it showed** Under plain mpirun, `system("./helper RANK &")` in the first 5 s had both launches refused.

**Cause** The shell between them had gone, so the helper was no descendant. The rule for nameless launches then found nothing
that told the two apart.

**Fix** Launches with a name are doubted only if both or neither are an MPI's, the first has no command of its own, and the
second began within 0.5 s of the first's last process.

**Test** `background_helper_costs_the_trace.py`, which failed before.
