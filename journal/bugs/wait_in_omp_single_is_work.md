# Waiting in MPI inside `omp single` was work, if another thread took it

**Found by** an independent test of the MPI library.

**How it showed** Of 3.06 s of waiting the trace had 1.6 s. The rest was `main (idle threads)`, and the rank that only waited was
told to even out its threads.

**Cause** Another thread's wait counted only while the main thread slept, but by default it spins at OpenMP's barrier: for
milliseconds under gcc, and 200 ms under clang.

**Fix** If three quarters of the main thread's samples during such waits lie in OpenMP's library, its time awake in them counts as
sleep, and the rules for sleep apply. So a spinning team is booked like a passive one. Three runs gave 94 to 98% of the waiting.
It takes three such samples, so the first second can be missed, and a program in which the main thread computes through more than
a quarter of the others' waits keeps its spins as idle threads. Wrapping the barriers would be exact, but the one at a region's
end has no entry point.

**Test** `tests/bugs/threads/wait_in_omp_single_is_work.py`, and `OtherThreads.OnlyASpinForTheTeamIsAsGoodAsSleep`.
