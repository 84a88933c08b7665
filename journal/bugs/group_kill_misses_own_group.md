# SIGKILL and SIGSTOP for the job's group missed a command that had taken its own

**Found by** A reading of the first round of fixes.

**How it showed** After `kill -KILL %1` on `laggard run -- timeout 1h PROGRAM`, the program ran on. Without `run`,
`timeout` leads that group and dies with it.

**Cause** `run` passes the group's signals on, and cannot catch these two. Its own death does not tell, since SIGKILL
for `run` alone must spare the command.

**Fix** Once the command has left, a guard in another session keeps a child in the job's group. If that child is
stopped, or is killed along with `run`, the guard does the same to the command's group. That costs two sleeping
processes, only for such commands.

A signal does not say whom else it was sent to. So one [for `run` alone](signal_for_run_alone_is_late_or_lost.md) still
differs. And if `run`
does not lead its group, a command that has left gets the group's signals too, since GNU timeout's for its child and for
its group arrive as one.

**Test** `group_kill_misses_own_group.py`, which failed before.
