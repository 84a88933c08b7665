# On a link of 2 Mbit/s no root lasted until a block was saved

**Found by** an independent test of the fixes to the tree.

**How it showed** With four aggregators on that host and a short queue, one term followed another for minutes.

**Cause** Three connections share such a link unevenly, so two stores can go 1.5 s without a whole part. Each lost term left its
parts queued, beside those of the next.

**Fix** A store counts as heard while its kernel acknowledges bytes. A leader that has lost a term over a large record is twice
and then four times as patient, until it saves one.

**Test** `failover/thin_link_loses_every_term`.
