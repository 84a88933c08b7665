# Under `run`, a script's `kill -- -$$` finds no group

**Found by** An independent test of `laggard run`.

**How it showed** A script that was started from a prompt left its helpers alive, and its `wait` never returned.

**Cause** By itself the script would lead its process group. `run` leads it instead, as `time` would, or a batch script.

**Still open** A group has one number, and the shell and the terminal already know the job by `run`'s. The command could
take `run`'s process, but then the job would end before its trace is written. It could always take a group of its own,
but the terminal serves one group only: in a pipeline, either the command or a pager could no longer read it. Every
signal for the job would also come 0.1 s late. `kill 0` works, and so does `run -- setsid -w SCRIPT`.

Two ways [were tried](../../experiments/launches-and-signals), and both passed the script. In a group of its own, a command in
a pipeline could no longer read the terminal. In the second the command stays in the job's group, and a proxy holds a
group of its number and passes signals on. Then `setsid` failed in the command, since that number was a group's. And in
7 of 10 runs a script went on past the `kill` that should have ended it.

**Test** `script_cannot_signal_its_own_group.py`, which is expected to fail.
