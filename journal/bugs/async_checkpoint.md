# An uneven checkpoint that cost 5.3% had "no pattern"

**Found by** A case rebuilt from public bug reports.

**How it showed** All ranks stage a checkpoint every 100 steps, and take unevenly long.

**Cause** A slowdown had to pass 2% of the run with the part that all ranks share, which was 1.9%.

**Fix** It may also pass with what its steps took on their slowest rank, which is what removing it saves.

**Test** `Answers.AnUnevenCheckpointIsPricedByItsSlowestRank`.
