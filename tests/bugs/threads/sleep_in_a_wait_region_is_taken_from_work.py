#!/usr/bin/python3
"""In short steps, half of a region that only computes is saved as waiting, far past its stated error.

Promise: B5, M3 and M8. `MPI on other threads` is time in which the thread sleeps, and its error is stated.
Trigger: a rank computes for 2 ms while its communication thread polls, and then sleeps for 2 ms in a wait region
until that is done. The control has the same work in steps of a hundred times the length.
Cause: a slot of time has one region. All of the slot's sleep is taken from it, though that lay in the wait region,
and the error does not allow for that.
"""
from lib.communication_threads import judge_work_beside_polls
from lib.programs import CONTROL

judge_work_beside_polls("solve", "burn((rank == 0 ? 2.0 : 4.0) / STEPS)", 10 if CONTROL else 1000)
