# Savings of 288 s and 136 s stood beside an imbalance of 327 s

**Found by** A case rebuilt from public bug reports.

**How it showed** Dealing out "would save 166 s" and saved 129 s. Nothing said why the two savings pass the imbalance.

**Cause** Work that is dealt out was added evenly, though it varies at random as the rest does. Removing work also lowers the mean, which no
sentence said.

**Fix** Where the rest is noise, dealt work costs as much more as the slowest rank is over the mean: 133 s. The finding says that removing
work can save more than the imbalance cost.

**Test** `Answers.WorkThatIsDealtOutVariesAsTheRestDoes`.
