#include "analysis/waits/recorded.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/error.h"
#include "model/sequences.h"
#include "query/wait_partners.h"

namespace laggard::analysis {
namespace {

using query::WaitPartners;

// A model numbers its partners in a byte, and a search may add some.
constexpr size_t kMostSets = 200;
// A wait with less of its meeting's time than this holds nobody up, as a call that starts a send.
constexpr double kLeastShareOfMeeting = 0.05;

std::span<const uint32_t> others_of(const WaitPartners& partners, size_t rank) {
  const uint32_t first = rank == 0 ? 0 : partners.ends[rank - 1];
  return std::span(partners.others).subspan(first, partners.ends[rank] - first);
}

// A rank's team is itself and its partners, in rising order.
std::vector<uint32_t> team_of(const Partners& lists, uint32_t rank) {
  std::vector<uint32_t> team(lists.others.begin() + (rank == 0 ? 0 : lists.ends[rank - 1]),
                             lists.others.begin() + lists.ends[rank]);
  team.insert(std::ranges::lower_bound(team, rank), rank);
  return team;
}

// Teams are quicker to play than lists, and show which ranks all meet.
Partners plainest(Partners partners) {
  for (uint32_t rank = 0; rank < partners.ends.size(); ++rank) {
    const std::vector<uint32_t> team = team_of(partners, rank);
    const auto agrees = [&](uint32_t other) { return team_of(partners, other) == team; };
    if (team[0] == rank ? !std::ranges::all_of(team, agrees) : !agrees(team[0]))
      return {.ranks = partners.ranks, .ends = partners.ends, .others = partners.others};
    partners.firsts.push_back(team[0]);
  }
  if (std::ranges::count(partners.firsts, partners.firsts[0]) == std::ssize(partners.firsts))
    return {.everyone = true, .ranks = partners.ranks};
  return {.ranks = partners.ranks, .firsts = std::move(partners.firsts)};
}

// Those of several waits with no work between them, among some ranks. A wait for everyone beside
// others may come only now and then, so it is left to the player to see that. Empty if a partner
// lies outside, or if teams and single ranks are mixed.
std::optional<Partners> joined(std::vector<const WaitPartners*> waits, RankRange among) {
  std::erase_if(waits, [](const WaitPartners* of) { return of->everyone; });
  if (waits.empty()) return Partners{.everyone = true};
  Partners all = {.ranks = among.count};
  const auto is_first = [&](const WaitPartners* of) { return *of == *waits[0]; };
  const auto has_teams = [](const WaitPartners* of) { return !of->firsts.empty(); };
  if (std::ranges::any_of(waits, has_teams) && !std::ranges::all_of(waits, is_first))
    return std::nullopt;
  for (uint32_t rank = among.first; rank < among.end(); ++rank) {
    if (has_teams(waits[0])) {
      all.firsts.push_back(waits[0]->firsts[rank] - among.first);
      continue;
    }
    std::set<uint32_t> others;
    for (const WaitPartners* wait : waits) {
      for (const uint32_t other : others_of(*wait, rank)) others.insert(other - among.first);
    }
    others.erase(rank - among.first);
    append(all.others, others);
    all.ends.push_back(all.others.size());
  }
  const auto is_outside = [&](uint32_t rank) { return rank >= among.count; };
  if (std::ranges::any_of(all.firsts, is_outside) || std::ranges::any_of(all.others, is_outside))
    return std::nullopt;
  return plainest(std::move(all));
}

std::map<size_t, query::PartnersInTime> readable_partners(const Input& input) try {
  const auto step_of = [&](size_t plane) {
    return input.series.moments[input.sample.moment_of(plane)].steps.first;
  };
  return query::read_partners(input.trace, mapped(indexes(input.sample.planes()), step_of),
                              kMostSets);
} catch (const Error&) {
  return {};
}

// By plane, a place in `sets`, to which it adds. Empty if they are unknown in some plane.
std::vector<uint8_t> places_of(const Input& input,
                               const std::vector<const query::PartnersInTime*>& waits,
                               std::optional<RankRange> among, std::vector<Partners>& sets) {
  std::vector<uint8_t> places;
  std::map<std::vector<const WaitPartners*>, uint8_t> known;
  for (const size_t plane : indexes(input.sample.planes())) {
    const auto now = mapped(waits, [&](const auto* of) { return &of->sets[of->set_at[plane]]; });
    if (!known.contains(now)) {
      std::optional<Partners> partners =
          joined(now, among.value_or(RankRange{0, input.sample.ranks()}));
      if (!partners || sets.size() >= kMostSets) return {};
      if (partners->everyone && !among) partners->ranks = 0;
      known[now] = std::ranges::find(sets, *partners) - sets.begin();
      if (known[now] == sets.size()) sets.push_back(*std::move(partners));
    }
    places.push_back(known[now]);
  }
  return places;
}

}  // namespace

WaitModel with_recorded_partners(const Input& input, std::vector<Meeting> meetings) {
  const std::map<size_t, query::PartnersInTime> recorded = readable_partners(input);
  WaitModel model = {std::move(meetings)};
  const auto mean_ns = [&](size_t column) { return input.series.regions[column].mean_ns; };
  for (Meeting& meeting : model.meetings) {
    const double least_ns = kLeastShareOfMeeting * sum_of(meeting.waits, mean_ns);
    const auto notable = filtered(meeting.waits, [&](size_t of) { return mean_ns(of) > least_ns; });
    if (notable.empty() ||
        !std::ranges::all_of(notable, [&](size_t of) { return recorded.contains(of); }))
      continue;
    std::vector<Partners> sets = model.partners;
    meeting.recorded = places_of(
        input, mapped(notable, [&](size_t of) { return &recorded.at(of); }), meeting.among, sets);
    if (!meeting.recorded.empty()) model.partners = std::move(sets);
  }
  return model;
}

}  // namespace laggard::analysis
