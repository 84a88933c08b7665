#include "tree/census/silences.h"

#include <algorithm>
#include <map>
#include <utility>

#include "format/process_facts.h"

namespace laggard::tree {
namespace {

using Silence = wire::Census::Silence;

// A group's age is that of the first of its ranks to record its last step.
bool is_further(const Silence& one, const Silence& other) {
  if (one.age_ns() == 0 || other.age_ns() == 0) return other.age_ns() == 0;
  return std::pair(one.own_steps(), -one.age_ns()) > std::pair(other.own_steps(), -other.age_ns());
}

// Gathers the ranks of each host. Those whose end is known stay apart from the others.
class Groups {
 public:
  Groups(wire::Census& census, uint32_t ranks) : census_(census), ranks_(ranks) {
    for (Silence& group : *census.mutable_silences()) groups_[key_of(group)] = &group;
  }

  void add(const Silence& higher) {
    Silence*& group = groups_[key_of(higher)];
    if (!group) {
      *(group = census_.add_silences()) = higher;
      return;
    }
    format::append_runs(*group->mutable_ranks(), higher.ranks(), ranks_);
    if (is_further(higher, *group)) group->set_age_ns(higher.age_ns());
    group->set_recorded(std::max(group->recorded(), higher.recorded()));
    group->set_own_steps(std::max(group->own_steps(), higher.own_steps()));
    group->set_complete(std::min(group->complete(), higher.complete()));
    group->set_heard_ns(std::max(group->heard_ns(), higher.heard_ns()));
  }

 private:
  using Key = std::pair<std::string, bool>;
  static Key key_of(const Silence& group) { return {group.host(), group.have_ended()}; }

  wire::Census& census_;
  const uint32_t ranks_;
  std::map<Key, Silence*> groups_;
};

}  // namespace

void list_silences(const TileView& tile, wire::Census& census) {
  Groups groups(census, tile.ranks.end());
  for (uint32_t rank = tile.ranks.first; const HeardProcess& process : tile.processes) {
    const RankRange own{rank++, 1};
    const bool is_needed = process.owes_rows() || !process.has_known_end();
    if (!is_needed || process.hears_agent(tile.taken_at)) continue;
    Silence silence;
    *silence.mutable_ranks() = format::to_runs({own});
    if (const auto& host = process.host ? process.host : process.former_host)
      silence.set_host(*host);
    silence.set_have_ended(process.has_known_end());
    silence.set_recorded(process.recorded);
    silence.set_complete(std::max(process.next_step, process.sealed_steps));
    silence.set_heard_ns(process.agent_spoke_ns);
    silence.set_own_steps(process.own_steps);
    silence.set_age_ns(process.age_ns);
    groups.add(silence);
  }
}

void join_silences(wire::Census& into, const wire::Census& higher, uint32_t ranks) {
  Groups groups(into, ranks);
  for (const Silence& silence : higher.silences()) groups.add(silence);
}

}  // namespace laggard::tree
