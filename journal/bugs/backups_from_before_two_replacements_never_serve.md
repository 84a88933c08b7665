# Backups from before two replacements do not restore the stores

**Found by** an independent test of the operator's tools, by a model.

**How it showed** All three were started on their backups, the two replacements with their usual `--replace-at`. Those
two stayed `recovering`, each waiting for the other at its old address. The third called itself `serving`, confirmed by
two stores that had claimed no incarnation.

**Cause** A replacement announces its address only once it has heard both peers (`Membership::on_gossip` in
src/store/membership.cc), so two that have lost each other's never meet.

**Fix** A replacement that has not claimed its place says where it listens, and the third store passes that on. Two such
seek each other only after a restore or with `--replace-together`, because their meeting retires both old stores. They
fill each other if all three began anew and two of them on copies. The gossip of such a replacement also confirms nobody
now. It used to pass for that of the old store, with none of its records;
`Log.AReplacementConfirmsNobodyBeforeItHasClaimedItsPlace` in the simulation holds that.

**Test** `tests/bugs/stores/backups_from_before_two_replacements_never_serve.py`.
