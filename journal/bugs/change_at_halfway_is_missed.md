# An overload that began exactly halfway was missed or misdated

**Found by.** Drawn runs with ranks that finish, which showed it without any finish too.

**How it showed.** Ten of 24 ranks took 60% longer from step 150 of 300 on. The report said only that the work was uneven, or split them in two findings with wrong dates and sizes. That was 7 of 40 drawn runs, and none if the change came at step 140 or 160.

**Cause.** Courses are judged in Haar wavelets, against the noise at each scale. A change at the middle is all in the one widest wavelet, whose noise is measured from the same few values. So it was taken for slow noise. Anywhere else its edge also shows at the finer scales. The first guess, that the search for moving load had taken it, was wrong.

**Fix.** A series is judged twice, split first after a half and after a third. None of 200 drawn runs misses it now. The oracle's false runs stayed at 37 in 1,000, and its close savings at 86%.

**Test.** `tests/bugs/report/change_at_halfway_is_missed.py`, which fails without the fix.
