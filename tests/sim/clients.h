// The stand-ins for users: readers, writers of a second run that fight over it all the time, and
// the command that tells a run to end.
#pragma once

#include <functional>
#include <memory>

#include "net/cluster.h"
#include "sim/history.h"
#include "sim/world.h"
#include "tree/wire/tree.pb.h"

namespace laggard::sim {

// Reads the log again and again, each time knowing nothing of the time before.
std::unique_ptr<net::Node> make_reader(Machine& machine, const net::Cluster& cluster,
                                       History& history);

// Campaigns whenever it is idle, appends random records while `active`, and often resigns.
std::unique_ptr<net::Node> make_rival_writer(Machine& machine, const net::Cluster& cluster,
                                             History& history, const bool& active);

// Asks every aggregator, again and again.
std::unique_ptr<net::Node> make_asker(Machine& machine, const net::Cluster& cluster,
                                      const tree::wire::Ask& ask);

}  // namespace laggard::sim
