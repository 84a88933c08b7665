#include "store/replicas.h"

#include <algorithm>

namespace laggard::store {
namespace {

std::bitset<Replicas::kKinds> kinds_of(const Replica& replica) {
  const Mark& committed = replica.state().committed();
  const bool is_recovered = replica.recovered();
  std::bitset<Replicas::kKinds> kinds;
  kinds[Replicas::kWithLeader] = replica.has_leader();
  kinds[Replicas::kNeedingTick] = replica.needs_tick();
  kinds[Replicas::kBehind] = replica.is_behind();
  kinds[Replicas::kCopying] = replica.copying();
  kinds[Replicas::kAwaitingTurn] = replica.awaits_turn();
  kinds[Replicas::kWritingInTurn] = replica.writes_in_its_turn();
  kinds[Replicas::kUnrecovered] = !is_recovered;
  kinds[Replicas::kWithoutCopy] = !is_recovered && replica.finds_no_copy();
  kinds[Replicas::kDisputed] = replica.is_disputed();
  kinds[Replicas::kLackingRecords] =
      replica.may_lack_records() && committed.records() > 0 && !committed.ended();
  kinds[Replicas::kOwingMark] = replica.owes_mark_of_loss();
  return kinds;
}

void set_member(RunSet& runs, Replica& replica, bool is_member) {
  if (is_member) {
    runs.try_emplace(replica.name(), &replica);
  } else {
    runs.erase(replica.name());
  }
}

}  // namespace

std::vector<Replica*> next_in_turn(const RunSet& runs, std::string_view last, size_t most) {
  std::vector<Replica*> next;
  for (auto entry = runs.upper_bound(last); next.size() < std::min(most, runs.size()); ++entry) {
    if (entry == runs.end()) entry = runs.begin();
    next.push_back(entry->second);
  }
  return next;
}

Replica* Replicas::find(std::string_view run) const {
  const auto found = all_.find(run);
  return found == all_.end() ? nullptr : found->second;
}

Replica& Replicas::find_or_add(const std::string& run) {
  const auto [entry, is_new] = filed_.try_emplace(run, context_, run, owner_);
  Replica& replica = entry->second.replica;
  if (is_new) set_member(all_, replica, true);
  return replica;
}

void Replicas::refile(Replica& replica) {
  Filed& filed = filed_.at(replica.name());
  const std::bitset<kKinds> kinds = kinds_of(replica);
  for (size_t kind = 0; kind < kKinds; ++kind) {
    if (kinds[kind] != filed.kinds[kind]) set_member(kinds_[kind], replica, kinds[kind]);
  }
  filed.kinds = kinds;
  const Mark& committed = replica.state().committed();
  const Totals share{.runs = committed.records() > 0 ? 1U : 0U,
                     .removed = replica.state().has_removal() ? 1U : 0U,
                     .records = committed.records(),
                     .bytes = committed.bytes()};
  totals_.removed += share.removed - filed.share.removed;
  totals_.runs += share.runs - filed.share.runs;
  totals_.records += share.records - filed.share.records;
  totals_.bytes += share.bytes - filed.share.bytes;
  filed.share = share;
}

void Replicas::note_level(uint32_t peer, Replica& replica, bool is_level) {
  set_member(not_level_.at(peer), replica, !is_level);
}

void Replicas::note_change(Replica& replica) {
  for (uint32_t peer = 0; peer < kStores; ++peer)
    note_level(peer, replica, peer == context_.options.index);
}

}  // namespace laggard::store
