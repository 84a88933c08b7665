# One count uses up another's limit

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** The second of two counts of 8e13 was refused if a tick ended between the calls.

**Cause** One bound stood for what any account had been given in the step's earlier pieces.

**Fix** Each count has its own, in 136 bytes of the ring. Added times still share one, which matters only past 39 hours in a step.

**Test** `tests/bugs/counts/one_count_uses_up_anothers_limit.py`.
