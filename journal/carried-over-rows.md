# Fixes of rows and stores from the work that was set aside

| Fix | State |
|---|---|
| Impossible times in a segment; kept settings that cannot work | Carried over, with their unit tests and [fuzzers](fuzzing-format-4.md) |
| Kept rows forget who died first | Carried over |
| An earlier launch's rows are taken for a retry's | Written again, [without the launch's name](whose-rows.md). That digest is [not needed](whose-rows.md) |
| Jobs that ask for one name together give up on the stores | [Carried over](bugs/job_array_is_turned_away_by_sound_stores.md), but for the longer wait for one promise, which cost short jobs their traces |
| Starting stores without reading every run; removal, keys and quotas | Not needed: features, and the fixes that only they need |
