# Survivors pass the root and drop a lost host's rows

**Found by** an independent test of the core, by a model.

**How it showed** Three hosts had a rank each, and one, one and two aggregators. The last was lost after 50 steps, and
none was saved, 5 times of 5. The two survivors took the root from each other every 2 to 7 s. With one aggregator on
the lost host, 48 to 50 were saved.

**Cause** The root hears two of four and misses a rank, so `Root::is_isolated` holds, and it steps down before the
steps are saved. Its successor begins by giving up the old root (the constructor of `Liveness`), so the leaf moves off
a working aggregator and drops the only copy.

**Fix** A root that would step down while its leaves have rows of silent ranks first saves the whole steps, and stays up to 10 s for that.
If all absent aggregators share a host or a rack, it also stays for 2 s after it has moved their tiles, until the other agents have found the heirs.
The passing also kept a run from ending, since each root began its deadline anew. An aggregator now steps down a second time only after some root has heard most, or for a rival.

**Test** `tests/bugs/failover/survivors_pass_the_root_and_drop_a_lost_hosts_rows.py`; `OwnLeaf.AnyOneRackTakesOnlyItsLastSteps`; `HalfOfTheHosts`.
