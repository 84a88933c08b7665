# Backups from before two replacements do not restore the stores

**Found by** an independent test of the operator's tools, by a model.

**How it showed** All three were started on their backups, the two replacements with their usual `--replace-at`. Those
two stayed `recovering`, each waiting for the other at its old address. The third called itself `serving`, confirmed by
two stores that had claimed no incarnation.

**Cause** A replacement announces its address only once it has heard both peers (`Membership::on_gossip` in
src/store/membership.cc), so two that have lost each other's never meet.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/backups_from_before_two_replacements_never_serve.py`, which is expected to fail.
