#!/usr/bin/python3
"""A region in which the recording thread only computes is saved as waiting, if another thread has started MPI.

Promise: B5, M3 and R7. The time of the thread that called laggard_init counts, and goes to its innermost region.
Trigger: `main` starts MPI and joins a solver's thread, which calls laggard_init and computes beside a communication
thread. The control calls the solver from `main`.
Cause: the agent takes the sleep of the thread that started MPI for that of the recording thread.
"""
from lib.communication_threads import judge_work_beside_polls
from lib.programs import CONTROL

judge_work_beside_polls("solve", "burn(rank == 0 ? 0.06 : 0.08)", 30, on_thread=not CONTROL)
