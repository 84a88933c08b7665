# A climb from the first step on was dated from its middle

**Found by** A review of the answers.

**How it showed** A rank that climbs from step 0 to 40 and stays was slow "from step 29 on", with no word of the climb.

**Cause** The start was sought above the median of the earlier steps, which were all part of the climb.

**Fix** If those steps climb all along from next to nothing, the climb began with the run.

**Test** `Answers.AClimbIsDatedFromWhereItBegins`.
