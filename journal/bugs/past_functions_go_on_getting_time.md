# Late in a run of many phases, functions go on getting time after their last call

**Found by** an independent test of the fixes to naming.

**How it showed** Of 160 functions that run for 1.3 s one after another, several were past their stated error.

**Cause** The samples show that the new function has all of a visit, but not that any one of a hundred small ones is missing. So the shares
added up to 2, and all were halved.

**Fix** What the sure changes take beyond a visit's time comes out of the other functions alone.

**Test** `Evidence.ANewFunctionTakesThePlaceOfManySmallOnes`, which gave a half before, and `tests/bugs/function_names/past_functions_go_on_getting_time.py`.
That judges the time which goes to functions that ended 5 s before: 68 s of 208 before the fix. After it, that was under 0.5 s with a core for each run, and up to 17 s on
shared ones, where samples are few. The limit is 21 s. At first it
judged each function's stated error, and so failed now and then for [another bug](brief_functions_pass_their_error.md).
