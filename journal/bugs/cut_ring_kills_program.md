# Cutting a ring's file short kills the program with SIGBUS

**Found by** A reading of the code.

**How it showed** `truncate -s 0` on the files in the job's private folder ended the program with status 135. Removing
them does no harm.

**Cause** The kernel answers any access beyond the end of a mapped file so.

**Still open** Rings in System V segments were tried, which cannot be cut and outlive their process. The ring's file
then holds only the segment's number. In [that experiment](../../experiments/system-v-rings) the program survived, with
all its 100 steps. But two other things broke. A rank with an IPC namespace of its own and a shared `/dev/shm`, as in a
container, had all 100 steps in gaps, where now it has none. And segments stayed after `/dev/shm` had been cleared, as
sites do between jobs: 1.4 MB a rank until the host restarts, and after 4,096 no program on it gets another. Those are
commoner than a cut ring, so it was not kept.

By fcntl(2), only a memfd can be sealed against shrinking. [That was tried too](../../experiments/launches-and-signals), with
a link to its descriptor in the folder. The cut did no harm, and all 300 steps were saved. But a memfd dies with its last
descriptor, so a rank that ends before its agent is up, or while that restarts, loses all its unsaved steps. A plain
program of five steps got a trace with none.

[A handler for SIGBUS](../../experiments/bus-error-handler) was the third design. It puts an empty page in place of each that
is lost, with a scrap recorder in the first, and passes every other SIGBUS on. A program in a tight loop of calls survived 600 of
600 cuts, and its own faults and its own handler worked as before. But the manual promises that the libraries handle no signal,
and the suite checks that. Every traced program would see a handler that it had not set, to save the few whose private files someone
empties. A handler that is set later undoes it. And the steps were lost all the same: the trace said that the rank had died. So it was not kept.

We know of nothing else to try. Checking the size first is a system call in each recording call, and still a race.
Taking away the right to write stops neither root nor the owner's `chmod`.

**Test** `cut_ring_kills_program.py`, which is expected to fail.
