// What shows that two hosts' ring sets are of different launches, though their launcher gives both
// the same name and size. Pure functions.
#pragma once

#include <string>

#include "launch/launch.pb.h"

namespace laggard::launch {

// As "n1", "N1.example.org" and "n1-ib" may.
bool may_name_one_host(const std::string& one, const std::string& other);
// Each host may spell the master in its own way, so a name and an address prove nothing.
bool meet_at_different_hosts(const wire::RingSet& one, const wire::RingSet& other);
// As far as their lowest and highest ranks tell.
bool share_a_rank(const wire::RingSet& one, const wire::RingSet& other);
// One's processes had all ended before the launcher began to start the other's.
bool follow_each_other(const wire::RingSet& one, const wire::RingSet& other);

// A host can have unrelated names, so the masters count only if the commands differ too.
bool are_of_different_launches(const wire::RingSet& one, const wire::RingSet& other);

}  // namespace laggard::launch
