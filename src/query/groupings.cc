#include "query/groupings.h"

#include <algorithm>
#include <string>
#include <utility>

#include "format/manifest.h"
#include "model/sequences.h"

namespace laggard::query {
namespace {

using Ranks = std::vector<RankRange>;

// Calls `visit` for each run of `ranks` in which neither changes, while it returns true.
bool for_each_run(const Groups& a, const Groups& b, const Ranks& ranks, auto visit) {
  for (const RankRange range : ranks) {
    for (uint32_t rank = range.first, end = 0; rank < range.end(); rank = end) {
      end = std::min({a.alike_until(rank), b.alike_until(rank), range.end()});
      if (!visit(RankRange{rank, end - rank})) return false;
    }
  }
  return true;
}

bool sort_alike(const Groups& a, const Groups& b, const Ranks& ranks) {
  std::map<size_t, size_t> in_b, in_a;
  return for_each_run(a, b, ranks, [&](RankRange run) {
    const size_t of_a = a.place_of(run.first), of_b = b.place_of(run.first);
    return in_b.emplace(of_a, of_b).first->second == of_b &&
           in_a.emplace(of_b, of_a).first->second == of_a &&
           a.threads_of(run.first) == b.threads_of(run.first);
  });
}

// For each of the `earlier` groups, the name of the `later` one with most of its ranks, or else its
// own.
std::vector<std::string> heirs_of(const Groups& earlier, const Groups& later,
                                  const Ranks& present) {
  std::vector<std::map<size_t, uint32_t>> counts(earlier.all().size());
  for_each_run(earlier, later, present, [&](RankRange run) {
    counts[earlier.place_of(run.first)][later.place_of(run.first)] += run.count;
    return true;
  });
  return mapped(indexes(counts.size()), [&](size_t group) {
    const auto most =
        std::ranges::max_element(counts[group], {}, [](auto& of) { return of.second; });
    return most == counts[group].end() ? earlier.all()[group].name : later.all()[most->first].name;
  });
}

}  // namespace

Groupings::Groupings(uint32_t ranks) : ranks_(ranks), chosen_(std::make_shared<Groups>(ranks)) {
  stored_[0] = chosen_;
}

void Groupings::take(const format::Manifest& manifest, double saved_ns, const Ranks& absent) {
  const uint32_t digest = manifest.ledger().profiles();
  if (const std::string& profiles = manifest.block().profiles(); !profiles.empty())
    stored_[digest] = std::make_shared<Groups>(format::decompress_profiles(profiles, ranks_));

  // The first block sorts all ranks, since no earlier one can speak for those that end in it.
  const Ranks present = without({{0, ranks_}}, last_digest_ ? absent : Ranks{});
  if (last_digest_ && absent != absent_) {
    const SharedGroups& groups = groupings_[in_force_].groups;
    if (partings_.empty() || partings_.back().groups != groups) partings_.push_back({{}, groups});
    append(partings_.back().ranks, without(absent, std::exchange(absent_, absent)));
  }
  const std::optional<uint32_t> key = find_or_add(digest, present);
  if (!key) return;
  Grouping& grouping = groupings_[*key];
  grouping.rank_ns += saved_ns * count_of(present);
  if (!grouping.groups) return;
  last_digest_ = digest;
  in_force_ = *key;
  if (grouping.rank_ns < chosen_rank_ns_) return;
  chosen_ = grouping.groups;
  chosen_digest_ = *key;
  chosen_rank_ns_ = grouping.rank_ns;
}

// Earlier groups that sort the present ranks alike still hold, and also know the absent ones.
std::optional<uint32_t> Groupings::find_or_add(uint32_t digest, const Ranks& present) {
  const SharedGroups& stored = stored_[digest];
  if (count_of(present) == ranks_) {
    groupings_[digest].groups = stored;
    return digest;
  }
  if (!stored) return std::nullopt;
  if (digest == last_digest_ || sort_alike(*groupings_[in_force_].groups, *stored, present))
    return in_force_;
  std::optional<uint32_t> longest;
  for (const auto& [key, earlier] : groupings_) {
    if (!earlier.groups || (longest && earlier.rank_ns <= groupings_[*longest].rank_ns)) continue;
    if (sort_alike(*earlier.groups, *stored, present)) longest = key;
  }
  if (longest) return longest;
  while (groupings_.contains(digest)) ++digest;
  groupings_[digest].groups = std::make_shared<Groups>(completed(*stored, present));
  return digest;
}

// An absent rank stays with most of the group that it had at its end.
Groups Groupings::completed(const Groups& stored, const Ranks& present) const {
  std::map<uint32_t, format::ProfileRun> runs;
  const auto add = [&](const Groups& groups, const Ranks& ranks, const auto& names) {
    for_each_run(groups, groups, ranks, [&](RankRange run) {
      runs[run.first] = {names[groups.place_of(run.first)], groups.threads_of(run.first)};
      return true;
    });
  };
  add(stored, present, mapped(stored.all(), &Group::name));
  for (const Parting& parting : partings_)
    add(*parting.groups, parting.ranks, heirs_of(*parting.groups, stored, present));
  // Only the one group of a run is called so.
  const auto is_all = [](const auto& run) { return run.second.group == Groups::kAll; };
  if (!std::ranges::all_of(runs, is_all)) {
    for (auto& run : runs) {
      if (is_all(run)) run.second.group = "others";
    }
  }
  return Groups(format::to_profiles(runs, ranks_));
}

}  // namespace laggard::query
