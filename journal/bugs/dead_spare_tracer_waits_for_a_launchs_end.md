# A tracer that died on a spare host stayed dead while a launch ran

**Found by** A reading of the launcher's code, by a model.

**How it showed** A second launch on that host saved nothing until the first had ended.

**Cause** A calm launch has no roll call, and only hosts with unsaved rows were missed.

**Fix** A supervisor that loses touch with another passes a sign up its tree, and the coordinator calls the roll. That
costs a calm job nothing. A host that is dead for good now costs a try of the launcher every 5 minutes, even if it is
spare.

**Test** `launch/dead_spare_tracer_waits_for_a_launchs_end`.
