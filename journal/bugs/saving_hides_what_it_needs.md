# A saving does not say that it needs other fixes first

**Found by** Independent trials of release 1.3.

**Cause** Only the finding that clears the way said so.

**Fix** Each is also priced by itself, and says so if that is less. That figure is only in the JSON: as a sentence, it was false in 8 of 2,000 drawn runs.

**Test** `tests/bugs/report/saving_hides_what_it_needs.py`.
