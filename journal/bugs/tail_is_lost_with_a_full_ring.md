# Tail is lost with a full ring

**Found by** an independent test of the record of clients, by a model.

**How it showed** A rank that finishes while its ring is full loses its tail, and `lost_tails` does not name it.

**Cause** A full ring passed over the last step's end, so the tail lay in a piece of an earlier step, which became a gap.

**Fix** The recorder [keeps that time beside the ring](../tail-in-a-full-ring.md), for 8 bytes a region.

**Test** `ends/tail_is_lost_with_a_full_ring`; `Tail.IsKeptThoughTheRingHadNoRoomForTheLastStep`.
