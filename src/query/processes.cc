#include "query/processes.h"

#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/sequences.h"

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

Processes::Processes(uint32_t ranks) : ranks_(ranks), groups_(std::make_shared<Groups>(ranks)) {
  groupings_[0].groups = groups_;
}

void Processes::take(const format::Manifest& manifest, double saved_ns) {
  const format::Block& block = manifest.block();
  if (!block.placement().empty() && hosts_->names.empty()) {
    hosts_ =
        std::make_shared<Hosts>(hosts_of(format::decompress_placement(block.placement(), ranks_)));
  }
  if (saved_ns > 0) take_groups(manifest, saved_ns);
  for (const format::Departure& departure : block.departures()) {
    departures_.push_back(format::from_message(departure, ranks_));
  }
  if (manifest.has_block()) at_last_block_ = read_whereabouts(block.whereabouts(), ranks_);
  if (!manifest.has_end()) return;
  const bool closed_later = manifest.end().how() == format::End::CLOSED;
  whereabouts_ =
      closed_later ? at_last_block_ : read_whereabouts(manifest.end().whereabouts(), ranks_);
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
  }
}

}  // namespace laggard::query
