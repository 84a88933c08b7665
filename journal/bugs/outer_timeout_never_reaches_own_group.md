# Under `timeout`, `run` swallowed the signal if its command had taken its own group

**Found by** An independent test of the fixes to `laggard run`, which had caused it.

**How it showed** The time limit stopped nothing.

**Cause** The witness in the group had the signal, so the command was thought to have had it.

**Fix** A command outside the group gets what `run` gets, unless it was typed or went to every process. So it also gets
a signal that was only for the group, which cannot be told from timeout's.

**Test** `outer_timeout_never_reaches_own_group.py`.
