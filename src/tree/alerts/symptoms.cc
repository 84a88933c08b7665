#include "tree/alerts/symptoms.h"

#include <algorithm>
#include <utility>

#include "format/process_facts.h"
#include "model/error.h"
#include "model/limits.h"
#include "tree/alerts/habits.h"

namespace laggard::tree {
namespace {

// Enough for every rank of a host, even if the launcher has dealt them out in turn.
constexpr size_t kMostRanges = 128;
// The ranks of a hung job wait in a dozen places at most.
constexpr int kMostStays = 24;
constexpr char kElsewhere[] = "other regions";

void set_ranks(wire::Party& party, std::vector<RankRange> ranks) {
  ranks.resize(std::min(ranks.size(), kMostRanges));
  *party.mutable_ranks() = format::to_runs(ranks);
}

void add_stay(wire::Symptoms& symptoms, const wire::Stay& more) {
  for (wire::Stay& stay : *symptoms.mutable_stays()) {
    if (stay.state() != more.state() || stay.region() != more.region()) continue;
    join_party(*stay.mutable_party(), more.party());
    stay.set_shortest_ms(std::min(stay.shortest_ms(), more.shortest_ms()));
    stay.set_longest_ms(std::max(stay.longest_ms(), more.longest_ms()));
    stay.set_makes_calls(stay.makes_calls() || more.makes_calls());
    stay.set_moves_bytes(stay.moves_bytes() || more.moves_bytes());
    return;
  }
  *symptoms.add_stays() = more;
}

// A host's ranks may lie in several tiles.
void add_slowdown(wire::Symptoms& symptoms, const wire::Slowdown& more) {
  auto& all = *symptoms.mutable_slowdowns();
  for (wire::Slowdown& known : all) {
    if (!more.party().host().empty() && known.party().host() == more.party().host())
      return join_party(*known.mutable_party(), more.party());
  }
  *all.Add() = more;
  std::ranges::stable_sort(all.pointer_begin(), all.pointer_end(), std::greater{},
                           &wire::Slowdown::excess);
  if (all.size() > kMostSlowdowns) all.RemoveLast();
}

}  // namespace

void PartyBuilder::add(uint32_t rank, std::string_view host) {
  host_ = ranks_.empty() || host_ == host ? host : "";
  if (ranks_.empty() || ranks_.back().end() != rank) ranks_.push_back({rank, 0});
  ++ranks_.back().count;
}

wire::Party PartyBuilder::party() const {
  wire::Party party;
  set_ranks(party, ranks_);
  party.set_count(count_of(ranks_));
  party.set_host(std::string(host_));
  return party;
}

std::vector<RankRange> ranks_of(const wire::Party& party) try {
  return format::from_runs(party.ranks(), kMaxRanks);
} catch (const Error&) {
  return {};
}

void join_party(wire::Party& into, const wire::Party& other) {
  if (into.count() == 0) return into.CopyFrom(other);
  std::vector<RankRange> ranks = ranks_of(into);
  std::ranges::copy(ranks_of(other), std::back_inserter(ranks));
  set_ranks(into, merged(std::move(ranks)));
  into.set_count(into.count() + other.count());
  if (into.host() != other.host()) into.clear_host();
}

// The ranks that differ from the crowd are the ones to look at.
void shorten_stays(wire::Symptoms& symptoms) {
  if (symptoms.stays_size() <= kMostStays) return;
  auto stays = std::exchange(*symptoms.mutable_stays(), {});
  std::ranges::stable_sort(stays.pointer_begin(), stays.pointer_end(), {}, [](const auto* stay) {
    return std::pair(stay->state(), stay->party().count());
  });
  for (wire::Stay& stay : stays) {
    if (symptoms.stays_size() >= kMostStays - wire::Stay::State_ARRAYSIZE)
      stay.set_region(kElsewhere);
    add_stay(symptoms, stay);
  }
}

void join_symptoms(wire::Symptoms& into, const wire::Symptoms& other) {
  for (const wire::Stay& stay : other.stays()) add_stay(into, stay);
  shorten_stays(into);
  for (const wire::Slowdown& slowdown : other.slowdowns()) add_slowdown(into, slowdown);
  into.mutable_tiles()->MergeFrom(other.tiles());
  into.mutable_recovered()->MergeFrom(other.recovered());
  into.set_usual_step_seconds(std::max(into.usual_step_seconds(), other.usual_step_seconds()));
  if (std::ranges::equal(into.places(), other.places()) &&
      std::ranges::equal(into.passes(), other.passes()))
    return;
  Passes passes;
  add_passes(passes, into);
  add_passes(passes, other);
  set_passes(into, passes);
}

}  // namespace laggard::tree
