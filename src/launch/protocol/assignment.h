// The rules of an assignment, which says who runs what, and what follows from one. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "model/sequences.h"
#include "net/cluster.h"
#include "store/protocol.h"
#include "tree/wire/plan.h"

namespace laggard::launch {

using store::kStores;

inline RankRange ranks_of(const wire::RankSpan& span) { return {span.first(), span.count()}; }
void add_rank(wire::RankSpan& span, uint32_t rank);

bool is_well_formed(const wire::Assignment& assignment);
// It lacks the aggregators, whose number grows with the hosts. Its host starts no role yet.
inline bool is_outline(const wire::Assignment& assignment) {
  return assignment.aggregators().empty();
}
// It never had roles. Its stores' places only say which hosts watch it.
inline bool lacks_roles(const wire::Assignment& assignment) {
  return !assignment.stores().empty() && assignment.stores(0).address().empty();
}
// Whether `other` is an assignment of the same launch, as far as its shape tells.
bool fits(const wire::Assignment& assignment, const wire::Assignment& other);
// Takes from `other`, which must fit, whatever is later.
void merge(wire::Assignment& assignment, const wire::Assignment& other);
// The same for all but the aggregators, and for one place.
void merge_outline(wire::Assignment& assignment, const wire::Assignment& other);
void merge(wire::Place& place, const wire::Place& other);
// Whether the rings hold nothing that is needed. If not, they may go only once they are kept.
inline bool rows_are_safe(const wire::Assignment& assignment) {
  return assignment.ended() || assignment.outcome().verified();
}

// Places are numbered with the stores first.
uint32_t place_count(const wire::Assignment& assignment);
// Null unless a replacement of that store is being filled.
const wire::Place* replacement_of(const wire::Assignment& assignment, uint32_t store);
// It, or an earlier one that it follows. The old store may then be retired already.
bool replacement_may_have_started(const wire::Assignment& assignment, uint32_t store);
const wire::Place& holder_of(const wire::Assignment& assignment, uint32_t place);
// The replacement if there is one, or else the holder.
const wire::Place& latest_in(const wire::Assignment& assignment, uint32_t place);
uint64_t next_generation(const wire::Assignment& assignment, uint32_t place);
bool has_other_replacement(const wire::Assignment& assignment, uint32_t store);

// The names and folders of a job's launch, from those of its first.
wire::Launch later_launch(wire::Launch launch, uint32_t number);
// Without the secret, which each host has for itself.
net::Cluster cluster_of(const wire::Launch& launch);
// With nothing but the roles that have moved. The others learn of those as they run.
tree::wire::Plan plan_of(const wire::Assignment& assignment);
// The name of a store's folder and log: "store1", and "store1.2" for its second replacement.
std::string store_name(uint32_t index, uint64_t generation);

// One process that a host must keep running. No two of a launch's have one address.
struct Duty {
  enum class Role { kStore, kAggregator, kAgent };

  Role role = Role::kAgent;
  uint32_t index = 0;  // Among the stores, the aggregators or the host's ring sets.
  uint64_t generation = 0;
  net::Address address;  // Empty for the agent.
};

// Those of the host whose supervisor is at `self`. A replacement's counts only if
// `replacement_may_start`.
std::vector<Duty> duties_of(const wire::Launch& launch, const net::Address& self,
                            std::optional<uint32_t> ring_set, bool replacement_may_start);

void post(net::Io& io, const net::Address& to, const wire::Message& message);
std::optional<wire::Message> open_message(net::Service service, std::string_view bytes);

}  // namespace laggard::launch
