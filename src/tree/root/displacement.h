// Keeps leaves off the hosts of their own tiles, so that a lost host does not take both a ring and
// the rows that were sent from it. A pure function.
#pragma once

#include "tree/wire/plan.h"

namespace laggard::tree {

// Sets `plan.displaced`, given its tiling, root and absent aggregators. A tile that `before` had
// displaced stays with its owner, which may have the only copy of a lost host's rows. If the root
// of both plans has restarted between them, it has lost such copies.
void displace_leaves(wire::Plan& plan, const net::Cluster& cluster, const Plan& before,
                     bool root_has_restarted);

}  // namespace laggard::tree
