# Cutting a ring's file short kills the program with SIGBUS

**Found by** A reading of the code.

**How it showed** `truncate -s 0` on the files in the job's private folder ended the program with status 135. Removing
them does no harm.

**Cause** The kernel answers any access beyond the end of a mapped file so.

**Still open** No change was tried, since each way breaks another promise. A handler for SIGBUS would take a signal from
the program. Checking the size first is a system call in each recording call, and still a race. Only a memfd can be
sealed against shrinking, and that has no name and dies with its process, while rings must outlive their processes and
every part of the tracer. Taking away the right to write stops neither root nor the owner's `chmod`.

System V segments cannot be cut and do outlive their process. They would replace the ring folder, which containers share
and programs with an earlier static recorder use.

**Test** `known_38_cut_ring_kills_program.py`, which is expected to fail.
