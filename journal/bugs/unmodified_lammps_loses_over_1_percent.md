# An unmodified LAMMPS loses about 2%

**Found by.** A measurement against release 1.2, on a virtual machine of 32 cores whose host had other work.

**How it showed.** `bench/recorder/lammps_steps.py --rounds 1 --steps 8000` gave 2.1, 2.4 and 7.8% (the last while the
host held cores back), against 1.1 and 1.1% for release 1.2 in turn with it. These runs last 25 s, so the tracer's
start weighs more than in the usual 62 s. The tracer's processor time rose from 0.8 or 0.9% of a core to between 1.4
and 2.7%, and the wrappers' share from 0.35% to 0.5%.

**Cause.** Not established. The fixes of booking and naming make the agent look more often, write notes, and send each
caller's part of a function.

**Still open.** No attempt has been made yet. The agent needs a profile on a quiet machine.

**Test.** That benchmark. It needs all cores and a quiet machine, so the suite does not run it.
