# An encoder that never ended, or was killed for its memory, stopped saving again and again

**Found by** reading.

**How it showed** It has not been seen in a run.

**Cause** Only a crash in a rehearsal made a task fail. One that was killed or took too long was then done for real.

**Fix** A task that has taken a minute of a core kills its process, and so does its rehearsal. A rehearsal offers itself to the
kernel's killer first, and a kill counts as its failure if the kernel's count of such kills has risen. One from outside does not. It costs three system calls a task. A crash outside the coding threads is
still not turned into a gap, since nothing says which rows caused it. To rehearse each message in a child would find them, but the leaf could then only
refuse that agent, which stops saving just as well. The fuzzer of the wire knows no such rows, so there is no test that fails.

**Test** `CrashGuardTest.ATaskThatNeverEndsKillsOneProcessAndIsThenLeftUndone`, `LeavesUndoneWhatIsKilledForItsMemory`,
`AKillCostsNoTaskAndOneBlocksRehearsal`.
