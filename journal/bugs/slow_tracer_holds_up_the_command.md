# The command waited up to 10 s for a slow tracer, and a batch job then lost its trace

**Found by** An independent check of the promises.

**How it showed** Silent long-lived stores held the command back by 4 s. A cluster file that took 12 s to read held a
batch job back by 10 s, and it then ran untraced. A slow `mpirun --version` and `ompi_info` counted towards those 10 s.

**Cause** All of the tracer's preparation came before the command's start.

**Fix** The command needs only its variables, which take no file of the tracer's. `run` waits 1 s for the rest, and then
starts the command. Rows wait in their rings, and the coordinator starts when the preparation is over. Outside a batch
job `run` still waits for the checks by which it would refuse, but not for the run's name. The command's process is made
before the thread that prepares, so it inherits nothing from that.

Not waiting at all was rejected: a job with a mistyped path would then fill every host's shared memory with rings that
nobody reads. That now happens only if the tracer fails after more than 1 s.

The launcher's own programs then got 30 s to answer, which [held the command up too](hung_launcher_holds_up_the_command.md).

**Test** `slow_tracer_holds_up_the_command.py`, which showed 4.1 s and 10.1 s before.
