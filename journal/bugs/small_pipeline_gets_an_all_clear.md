# A sweep over fewer than eight ranks got no finding

**Found by** An independent test of the clients.

**How it showed** Four ranks lost 60%, and "No process or host stands out".

**Cause** Among so few, any wait may grow from rank to rank by chance, so turns in every step were not sought.

**Fix** They are, if the wait grows by just what each rank takes in the region.

**Test** `Answers.ASweepOfFewRanksIsTurns`, `tests/bugs/report/small_pipeline_gets_an_all_clear.py`, and for short steps
`tests/bugs/report/short_sweep_gets_an_all_clear.py`.
