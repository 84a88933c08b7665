# A region that tripled was not named, if other regions of that rank rose with it

**Found by** `bench/planted_stalls.py`, run beside release 1.2, and a check of tests that had been loosened.

**How it showed** Of 300 planted stalls in each of three measured runs, 288, 299 and 297 were listed, against 294, 300 and 298 in 1.2. The
rest were listed as a lag in another region. And `Stalls.ALagThroughSeveralNoisyRegionsIsKeptWhole` had come to accept three parts of five.

**Cause** The reader kept one account of a rank's step if any of them was a [joint lag](straggler_erased.md). To spare regular
output that fate, the writer stored no lag whose parts all stood out alone, and so lost the parts that had not.

**Fix** The writer always stores the lag, with its whole excess. The reader lists the parts that were stored beside it under their own names,
and takes their excess off the lag's. The three counts are those of 1.2 again. A part that rose by less than 1.7 times is still left out of a lag's excess.

**Test** `Stragglers.PartsOfALagThatStandOutAloneKeepTheirNamesAndCountOnce`, and the test above in its first form, which now also checks the excess. Both
fail without the fix.
