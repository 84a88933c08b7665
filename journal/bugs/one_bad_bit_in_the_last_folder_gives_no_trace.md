# One damaged record in the only folder gave no trace at all

**Found by.** An independent test of the operator's tools.

**How it showed.** `close --data` refused, with or without `--rows`, though 19 of 20 blocks were sound.

**Cause.** A record without a sound copy was an error.

**Fix.** The bytes up to the next sound record go into the trace as they are, where their checksums still show the damage and readers take what they can.
A folder whose log has forked is never spliced on. Damaged records at the end are cut off, since an end needs the last ledger, and the trace is marked.
`close` warns and exits with 1, and `run` deletes nothing.

**Test.** `tests/bugs/salvage/one_bad_bit_in_the_last_folder_gives_no_trace.py`. `CloseWorksFromFoldersAndWarnsOfOneAlone` expected the refusal,
and now expects the same words and the log's bytes in the file.
