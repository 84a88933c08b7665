#!/usr/bin/python3
"""Output that blocks in a region of its own is saved as waiting, if the rank next waits for its communication thread.

Promise: B5 and M3. `MPI on other threads` is only a sleep that lasts until another thread's wait in MPI has ended.
Trigger: rank 0 starts an exchange, blocks in `output` for 40 ms, and then waits for 60 ms in a wait region. The
control starts the exchange after the output.
Cause: `forget_unanswered` joins two sleeps with only a moment between them, though they lie in different regions.
"""
from lib.communication_threads import judge_work_beside_polls
from lib.programs import CONTROL

judge_work_beside_polls("output", "usleep(rank == 0 ? 40000 : 100000)", 30, overlaps=not CONTROL)
