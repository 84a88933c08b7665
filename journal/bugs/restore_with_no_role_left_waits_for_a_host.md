# After a restore, a job whose roles all restart waits for a host that was given back

**Found by** the journal of [the fix before](restarted_root_waits_for_a_host_given_back.md).

**How it showed** A rank finished after a backup, and its host left. The stores were restored, and every agent and
aggregator restarted. The other rank's later steps became a `missing` gap.

**Cause** The lost records and the roles' memory were all that knew of that end.

**Fix** Each agent keeps the roll in the file `roll` of its ring folder, bound to the run and to its first ring. That alone
changed nothing: the root waited for the silent host before it made the `out_of_reach` gap, and asked for the roll only
after that gap. So the leaves now tell it how far the rings have freed. If a roll from beyond the log proves the loss, it
makes that gap at once, with the lost ends. The roll's own step would not do, since the lost records may have had other ticks.

It costs an agent one small file for each record in which ranks end.

**Test** `tests/bugs/stores/restore_with_no_role_left_waits_for_a_host.py`, which failed before, and `src/agent/kept_roll_test.cc`.
