// Keeps leaves off the hosts of their own tiles, so that a lost host does not take both a ring and
// the rows that were sent from it. A pure function.
#pragma once

#include "tree/wire/plan.h"

namespace laggard::tree {

// Sets `plan.displaced`, given its tiling, root and absent aggregators. A tile that `before` had
// displaced stays with its owner, since a move has all its rows sent again.
void displace_leaves(wire::Plan& plan, const net::Cluster& cluster, const Plan& before);

}  // namespace laggard::tree
