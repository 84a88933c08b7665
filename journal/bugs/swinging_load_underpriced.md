# A load that moves quickly was priced at a quarter of its cost

**Found by** An independent test of the report and the viewer.

**How it showed** 4.8 s for a true 18.9 s, and the rest had "no pattern".

**Cause** The search took the whole field, but the price was that of each rank's median over seven steps.

**Fix** The same field is priced that was taken: 18.7 s.

**Test** `tests/bugs/report/swinging_load_underpriced.py`.
