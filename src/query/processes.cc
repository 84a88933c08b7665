#include "query/processes.h"

#include <algorithm>

#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/sequences.h"
#include "query/selection.h"

namespace laggard::query {
namespace {

Hosts hosts_of(const format::Placement& placement) {
  Hosts hosts;
  hosts.names.assign(placement.names().begin(), placement.names().end());
  for (int i = 0; i < placement.hosts_size(); ++i) {
    hosts.of_rank.insert(hosts.of_rank.end(), placement.counts(i), placement.hosts(i));
  }
  return hosts;
}

std::vector<Whereabouts> read_whereabouts(
    const google::protobuf::RepeatedPtrField<format::Whereabouts>& messages, uint32_t ranks) {
  return mapped(messages, [&](const auto& some) { return format::from_message(some, ranks); });
}

}  // namespace

std::string_view Hosts::name_of(uint32_t rank) const {
  return rank < of_rank.size() ? names[of_rank[rank]] : std::string_view();
}

Processes::Processes(uint32_t ranks)
    : ranks_(ranks), groups_(std::make_shared<Groups>(ranks)), presence_(ranks) {
  groupings_[0].groups = groups_;
}

void Processes::take(const format::Manifest& manifest, double saved_ns) {
  const format::Block& block = manifest.block();
  if (!block.placement().empty() && hosts_->names.empty()) {
    hosts_ =
        std::make_shared<Hosts>(hosts_of(format::decompress_placement(block.placement(), ranks_)));
  }
  if (saved_ns > 0) take_groups(manifest, saved_ns);
  if (manifest.has_block() && block.first_step() > next_step_) recall_departures(manifest);
  next_step_ = manifest.ledger().next_step();
  take_departures(block);
  if (manifest.has_block()) at_last_block_ = read_whereabouts(block.whereabouts(), ranks_);
  if (!manifest.has_end()) return;
  const bool closed_later = manifest.end().how() == format::End::CLOSED;
  whereabouts_ =
      closed_later ? at_last_block_ : read_whereabouts(manifest.end().whereabouts(), ranks_);
}

// A root that never saw the steps which lost disks took along lists their departures at their end.
void Processes::take_departures(const format::Block& block) {
  for (const format::Gap& gap : block.gaps()) {
    if (gap.cause() != format::Gap::OUT_OF_REACH) continue;
    if (gap.first_step() != out_of_reach_.end()) out_of_reach_ = {gap.first_step(), 0};
    out_of_reach_.count += gap.steps();
  }
  for (const format::Departure& listed : block.departures()) {
    Departure departure = format::from_message(listed, ranks_);
    if (departure.step == out_of_reach_.end()) departure.lost_steps = out_of_reach_.count;
    presence_.add(std::move(departure));
  }
}

// The blocks before this one are lost. Its ledger may have all who have left, in them or elsewhere.
void Processes::recall_departures(const format::Manifest& manifest) {
  const format::Block& block = manifest.block();
  // Ledgers before release 1.3 have neither.
  if ((!manifest.ledger().has_last_opened_ms() && manifest.ledger().departed().empty()) ||
      manifest.ledger().listed_only() != 0)
    forgotten_.push_back({next_step_, block.first_step() - next_step_});
  std::vector<bool> known(ranks_);
  const auto note = [&](const Departure& departure) {
    for (const uint32_t rank : rank_list(departure.ranks)) known[rank] = true;
  };
  std::ranges::for_each(presence_.departures(), note);
  for (const format::Departure& own : block.departures()) note(format::from_message(own, ranks_));
  for (const bool died : {false, true}) {
    std::vector<uint32_t> ranks;
    for (const format::Departed& tile : manifest.ledger().departed()) {
      for (const format::Departure& some : tile.ranks()) {
        if (some.died() == died) append(ranks, rank_list(format::from_message(some, ranks_).ranks));
      }
    }
    std::erase_if(ranks, [&](uint32_t rank) { return known[rank]; });
    std::ranges::sort(ranks);
    ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
    if (ranks.empty()) continue;
    presence_.add({ranges_of(ranks), block.first_step(), died, block.first_step() - next_step_});
  }
}

// Ranks may all do one job while they start up, and some may idle for a block. So the run's groups
// are those that have held for the longest.
void Processes::take_groups(const format::Manifest& manifest, double saved_ns) {
  Grouping& grouping = groupings_[manifest.ledger().profiles()];
  if (const std::string& profiles = manifest.block().profiles(); !profiles.empty()) {
    grouping.groups = std::make_shared<Groups>(format::decompress_profiles(profiles, ranks_));
  }
  grouping.held_ns += saved_ns;
  if (grouping.groups && grouping.held_ns >= longest_held_ns_) {
    longest_held_ns_ = grouping.held_ns;
    groups_ = grouping.groups;
    groups_digest_ = manifest.ledger().profiles();
  }
}

}  // namespace laggard::query
