# A test took the kernel's own page fault for the recorder's

**Found by** CI, once.

**How it showed** `test_recording_stays_out_of_the_kernel_while_the_ring_fills` counted one page fault, and then passed 960 times.

**Cause** A copy of the test's program logged each fault's place. It had none in 12,000 runs on one core, and two in 9,000 on four. Both were the kernel's, in `__rseq_handle_slowpath`.
When a thread has been switched out, the kernel writes to its rseq(2) area, and `fork` had write-protected that page. Mostly the parent sleeps in `wait`, and takes the fault there.
Now and then the child had ended first. With no `wait` and a forced move to another core, 198 of 200 runs failed.

**Wrong guesses** [Moving pages](calls_sleep_while_pages_move.md): the kernel moved none in those runs. Code that only happened to be mapped in: with each page in a mapping of its own there was no fault, though [a later build had one](call_faults_on_its_own_code.md).
The stack: the calls take 696 bytes of the 1,024 that the program touches.

**Fix** The program writes to that area before it counts, as it does to its stack. Then none of 200 such runs failed.
Repeating a trial in which the kernel had moved pages was written too, and taken out again: it is a retry, and no such failure has been seen.

**Test** That one.
