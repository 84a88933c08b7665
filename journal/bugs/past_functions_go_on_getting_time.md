# Late in a run of many phases, functions go on getting time after their last call

**Found by** an independent test of the fixes to naming.

**How it showed** Of 160 functions that run for 1.3 s one after another, several were past their stated error.

**Cause** The samples show that the new function has all of a visit, but not that any one of a hundred small ones is missing. So the shares
added up to 2, and all were halved.

**Fix** What the sure changes take beyond a visit's time comes out of the other functions alone.

**Test** `Evidence.ANewFunctionTakesThePlaceOfManySmallOnes`, which gave a half before, and `tests/bugs/clients/past_functions_go_on_getting_time.py`.
