# The tracer used up a job's soft `ulimit -u`

**Found by** A trial of limits, as an ordinary user.

**How it showed** A script that needed 15 of its 20 processes could not fork.

**Cause** The kernel counts the tracer's processes and threads with the command's.

**Fix** `run` raises the soft limit by 64, as far as [the hard one](tracer_uses_up_the_process_limit.md) allows. The
command sees that higher limit.

**Test** `launch/tracer_uses_up_the_soft_process_limit`.
