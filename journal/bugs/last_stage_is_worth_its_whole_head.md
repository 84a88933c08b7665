# A balanced pipeline's last stage is worth all the time of its extra region

**Found by** Independent trials of release 1.3.

**Cause** A barrier between the layers and that region would explain the bubble, and a model was chosen for how much waiting it explains.

**Fix** A barrier without a wait of its own must also make the rest of the waiting steadier. [Who waits for whom](../who-waits-for-whom.md) has the rule.

**Test** `tests/bugs/report/last_stage_is_worth_its_whole_head.py`.
