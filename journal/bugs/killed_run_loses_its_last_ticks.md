# A run in ticks that was killed while it hung lost its last second or two

**Found by** the check of rests, and an independent test.

**How it showed** 0.7 to 1.8 s were lost, where release 1.1 lost 0.3.

**Cause** A process got ticks only up to the last look at which it was alive, and looks had become rare.

**Fix** A thread of the agent sleeps on the processes' handles, and notes when each ends. It wakes only then. It does not count an
end during which the agent was itself stopped. What is lost is the tick in progress, as for any death.

**Test** `salvage/killed_run_loses_its_last_ticks`.
