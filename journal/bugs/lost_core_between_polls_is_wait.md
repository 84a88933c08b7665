# A rank that shared its core was shown as waiting, if it tested several requests as it computed

**Found by** an independent test of the recorder and its MPI library.

**How it showed** Half of 6.4 s of work became waits in `MPI_Test`.

**Cause** Two polls in a row counted as a spin. The agent then took the time for which the rank queued for its core, in the work
after them, for part of that spin.

**Fix** That rule is gone, and the time between polls is work. One case needs more: a true spin on a shared core is also put off
its core between two polls, and nothing in the process can tell that from work without a system call. But it is put off inside its
polls as well, where we measure it, and the two happen in proportion to the polls' and gaps' lengths. So after 50 µs of spinning,
a gap counts as waiting if it is at most four times as long as the pauses seen inside the polls, and only up to four times their due share
in all. A rank that keeps its core has no such credit, and a round of a few requests is no spin.

That inference could book as waiting short tasks that come amid long spins on a shared core, by about as
much as it saves a plain spin.

**Second fix** That was worse than we thought: of 0.53 s of such tasks, 0.04 s were saved as work. The credit is gone. The kernel's record of switches decides each pause, and those without one are [undecided](../undecided-time.md).
`tests/bugs/polls/tasks_amid_a_spin_on_a_shared_core_are_waits.py` shows it.

**Test** `tests/bugs/polls/lost_core_between_polls_is_wait.py`, and `src/paths/lost_cores_test.cc`.
