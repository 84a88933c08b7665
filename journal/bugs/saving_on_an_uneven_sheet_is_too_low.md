# A saving was one figure, and a third too low

**Found by** An independent test of the report, by a model.

**How it showed** Fixing a slow host saves 4.36 s, and the report said 2.8 to 2.9 s.

**Cause** The best model fitted nearly all ranks but lacked the slow ranks' few neighbours. Their waiting was played as a slow link, which stays when the host is mended.

**Fix** Believing such links less left a range of 1.05 to 4.54 s: true, but useless, since a second model still kept those ranks in the wait. Ranks that fill no host, and stay on for just as long as the heaviest rank has more work, are now taken to wait for it. The range is 4.27 to 4.54 s.

**Test** `tests/bugs/report/saving_on_an_uneven_sheet_is_too_low.py`.
