# The tracer's processes count towards the user's `ulimit -u`

**Found by** A trial of limits from 3 to 48, as an ordinary user.

**How it showed** A script that needed 15 of its 20 processes could not fork. Under a limit of 12 or less, a small one ran,
but its rows could only be kept.

**Cause** The kernel counts all of a user's processes and threads together, and a run on one host has about 15.

**Still open** No fix is possible, though the margin could be smaller. A command may need exactly its limit at a moment
that nothing foretells, and its `fork` fails before a tracer could make room. So the tracer would need no process and no
thread. But coding and saving would then lie inside the recording calls, which may take only 10 µs.
[A soft limit is raised](tracer_uses_up_the_soft_process_limit.md), but nothing can pass the hard one.

**Test** `tracer_uses_up_the_process_limit.py`, which is expected to fail.
