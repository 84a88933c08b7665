# An overload of two ranks "began to grow" long before it began

**Found by** A lead from an independent test of the answers.

**How it showed** Two ranks were overloaded from step 100 on, and one of them also drifted. The report said of both: "It began to grow around step 28".

**Cause** The climb was measured on the mean of the ranks.

**Fix** Each of them must show it.

**Test** `Answers.TheDriftOfOneRankDoesNotDateTheOverloadOfTwo`, which fails without the fix.
