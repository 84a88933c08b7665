#include "salvage/loose_ring.h"

namespace laggard::salvage {

// A running process may add regions meanwhile, so its table is read after its pieces.
LooseRing LooseRing::of(Ring& ring) {
  const ProcessState before = ring.status().state;
  LooseRing loose;
  loose.contents = ring.unsaved();
  loose.facts = ring.status();
  if (loose.facts.state != before) return of(ring);
  loose.regions = loose.facts.regions;
  loose.executable = loose.facts.executable;
  loose.group = loose.facts.group;
  loose.region_calls = ring.calls();
  loose.own_traffic = ring.traffic();
  return loose;
}

RingStatus LooseRing::status() {
  RingStatus status = facts;
  status.regions = regions;
  status.executable = executable;
  status.group = group;
  return status;
}

}  // namespace laggard::salvage
