# A host that returns after a deadline fills no gap

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** A host's agent was away past `--deadline-seconds`, and came back while the job ran. Steps 16 to 63 of
300 stayed a `missing` gap, though every ring still held them at its return.

**Cause** The gap is a saved record, and no read may show other content later. So only a file can have those steps.
Salvage makes a file anew from a gap to the run's end, and the rings free the steps that are saved after it.

| Option | Verdict |
|---|---|
| The rings keep the saved steps too, up to half of their room, and are sealed at the end ([the patch](../../experiments/rows-after-a-deadline)) | Built. The script and 640 seeds pass. But it helps only if the run ends within some 2,000 steps of the gap, which is 5% of the brief's run. There it would put up to 12 GB of segments on the stores for good, and mark a trace that has its last steps as lacking them |
| Seal only the gap's rows, and splice new records into the file | Not built. Every later record's ledger rests on the gap's: its time, its roll and its bytes. Salvage would also have to join several segments of one rank |

**Fix** None. Without the flag no such gap is made. If the host stays away to the end, [its rows now count](deadline_frees_rows_of_a_host_that_stays_away.md).

**Test** `tests/bugs/salvage/host_that_returns_after_a_deadline_fills_no_gap.py`, which is expected to fail.
