// Joins the spells of ranks that stalled together into episodes, and finds those that recur.
#include <boost/iterator/counting_iterator.hpp>

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <tuple>
#include <unordered_map>

#include "analysis/stalls/stragglers.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// So many ranks do not stall alike at once by chance, wherever they run: this number, and this
// multiple of those that stall in an average step.
constexpr size_t kCrowd = 16;
constexpr size_t kCrowdOverChance = 3;
// Evenly spaced ranks are a pattern from three. With some missing, it takes more.
constexpr size_t kLeastSpaced = 3;
constexpr size_t kLeastSampled = 8;
// So many equal intervals are a period wherever they lie. Fewer must span most of the run.
constexpr size_t kSureIntervals = 6;
// An episode with over so many times the excess of those beside it is no part of their series. In
// a steady series it takes less: the second number of times as much as neighbours usually differ.
constexpr double kOutlierOfSeries = 3;
constexpr double kOutlierOfSpread = 10;

using Members = boost::container::small_vector<const Spell*, 2>;

// An episode in the making.
struct Draft {          // NOLINT(bugprone-exception-escape): moving a small_vector does not throw.
  Members members;      // By rank.
  uint64_t stride = 0;  // If over 1, its ranks are spaced by multiples of this.
  uint64_t period = 0;

  uint64_t first_step() const { return members[0]->steps.first; }
  int64_t excess_ns() const { return std::ranges::max(mapped(members, &Spell::excess_ns)); }
  // Programs leave their output to the first rank, or to one in every so many.
  bool writes() const { return stride > 1 || (members.size() == 1 && members[0]->rank == 0); }
};

// Ranks with different loads share the ratio of a slowdown, and the excess of a pause.
bool alike(const Spell& a, const Spell& b) {
  const auto [less_ns, more_ns] = std::minmax({a.excess_ns(), b.excess_ns()});
  return a.has_ratio_like(b) ||
         static_cast<double>(more_ns) < kLikeness * static_cast<double>(less_ns);
}

std::pair<uint64_t, size_t> most_common(std::span<const uint64_t> values) {
  std::map<uint64_t, size_t> counts;
  for (const uint64_t value : values) ++counts[value];
  return *std::ranges::max_element(counts, {}, [](const auto& of) { return of.second; });
}

// Ranks or steps that lie multiples of a stride apart.
struct Spacing {
  uint64_t stride = 0;
  uint64_t offset = 0;

  bool has(uint64_t place) const { return place % stride == offset; }
};

// The spacing that three quarters of the spells' places have, if any. They may lack many of its
// own.
std::optional<Spacing> spacing_of(std::span<const Spell* const> spells, auto place_of) {
  auto places =
      mapped(spells, [&](const Spell* of) -> uint64_t { return std::invoke(place_of, of); });
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  if (places.size() < kLeastSpaced) return std::nullopt;
  auto strides =
      mapped(indexes(1, places.size()), [&](size_t i) { return places[i] - places[i - 1]; });
  if (places.size() >= kLeastSampled) {
    for (size_t i = 0; i + 2 < strides.size(); ++i)
      strides[i] = std::gcd(strides[i], std::gcd(strides[i + 1], strides[i + 2]));
    strides.resize(strides.size() - 2);
  }
  const auto [stride, times] = most_common(strides);
  if (stride < 2 || (places.size() < kLeastSampled && times < strides.size())) return std::nullopt;
  for (uint64_t& place : places) place %= stride;
  const auto [offset, count] = most_common(places);
  if (count < std::min(places.size(), kLeastSampled) || 4 * count < 3 * places.size())
    return std::nullopt;
  return Spacing{stride, offset};
}

// Moves those that are like the middle one to the end, and returns them. Not for no spells.
std::span<const Spell*> typical_among(Members& spells) {
  Members by_ratio = spells;
  const auto middle = by_ratio.begin() + std::ssize(spells) / 2;
  std::ranges::nth_element(by_ratio, middle, {}, &Spell::ratio);
  const auto like = std::stable_partition(spells.begin(), spells.end(),
                                          [&](auto* of) { return !alike(*of, **middle); });
  return std::span(spells.data(), spells.size()).last(spells.end() - like);
}

// Removes those of `like`, which are the last of the spells, that are wanted.
Members take(Members& spells, std::span<const Spell*> like, auto wanted) {
  Members members(std::stable_partition(like.begin(), like.end(), std::not_fn(wanted)), like.end());
  spells.resize(spells.size() - members.size());
  return members;
}

// Output by very many ranks overfills the blocks, which keep a few of them each time: too few to
// show their spacing, except over all steps together. `spells` are one region's, by step.
std::vector<Draft> take_sampled_output(Members& spells) {
  if (spells.size() < kCrowd) return {};
  const std::span like = typical_among(spells);
  const auto when = spacing_of(like, [](const Spell* of) { return of->steps.first; });
  const auto who = when ? spacing_of(like, &Spell::rank) : std::nullopt;
  if (!when || !who) return {};
  const auto fits = [&](const Spell* of) {
    return when->has(of->steps.first) && who->has(of->rank);
  };
  std::vector<Draft> drafts;
  for (const Spell* spell : take(spells, like, fits)) {
    if (drafts.empty() || drafts.back().first_step() != spell->steps.first)
      drafts.push_back({{}, who->stride, when->stride});
    drafts.back().members.push_back(spell);
  }
  return drafts;
}

// Takes out the spells that are like the middle one, if they are too many or too regular for
// chance.
std::optional<Draft> take_crowd(Members& spells, size_t crowd_size) {
  if (spells.size() < kLeastSpaced) return std::nullopt;
  std::ranges::stable_sort(spells, {}, &Spell::rank);
  const std::span like = typical_among(spells);
  const std::optional<Spacing> spacing = spacing_of(like, &Spell::rank);
  if (!spacing && like.size() < crowd_size) return std::nullopt;
  const auto fits = [&](const Spell* of) { return !spacing || spacing->has(of->rank); };
  return Draft{take(spells, like, fits), spacing ? spacing->stride : 0};
}

// `spells` are of one region and about the same steps. Besides crowds, ranks are joined if they
// share a host or, where hosts are unknown, follow each other.
void draft_episodes(const query::Hosts& hosts, Members spells, size_t crowd_size,
                    std::vector<Draft>& drafts) {
  while (std::optional<Draft> crowd = take_crowd(spells, crowd_size))
    drafts.push_back(std::move(*crowd));
  const auto host_of = [&](const Spell* of) {
    return hosts.of_rank.empty() ? 0 : hosts.of_rank[of->rank];
  };
  std::ranges::stable_sort(spells, {},
                           [&](const Spell* of) { return std::pair(host_of(of), of->rank); });
  auto first_nearby = std::ssize(drafts);
  const Spell* before = nullptr;
  for (const Spell* spell : spells) {
    const bool nearby =
        before != nullptr && (hosts.of_rank.empty() ? before->rank + 1 == spell->rank
                                                    : host_of(before) == host_of(spell));
    if (!nearby) first_nearby = std::ssize(drafts);
    before = spell;
    const auto like = std::find_if(drafts.begin() + first_nearby, drafts.end(),
                                   [&](const Draft& of) { return alike(*of.members[0], *spell); });
    (like != drafts.end() ? *like : drafts.emplace_back()).members.push_back(spell);
  }
}

// `all` are one region's, by step and rank.
std::vector<Draft> draft_region(const query::Hosts& hosts, std::span<const Spell> all,
                                StepRange searched) {
  Members spells(boost::counting_iterator(all.data()),
                 boost::counting_iterator(all.data() + all.size()));
  std::vector<Draft> drafts = take_sampled_output(spells);
  std::ranges::stable_sort(spells);
  const size_t crowd_size = kCrowd + kCrowdOverChance * spells.size() / searched.count;
  for (auto first = spells.begin(); first != spells.end();) {
    const StepRange steps = (*first)->steps;
    const auto is_later = [&](const Spell* of) {
      return 3 * (of->steps.first - steps.first) >= steps.count;
    };
    const auto rest = std::stable_partition(
        first, std::find_if(first, spells.end(), is_later), [&](const Spell* of) {
          return 3 * of->steps.within(steps).count > 2 * std::max(steps.count, of->steps.count);
        });
    draft_episodes(hosts, {std::exchange(first, rest), rest}, crowd_size, drafts);
  }
  return drafts;
}

// `series` are of the same ranks and region.
void mark_period(std::span<Draft*> series, StepRange searched) {
  if (series.size() < 3) return;
  std::ranges::sort(series, {}, &Draft::first_step);
  const std::vector<uint64_t> steps = mapped(series, &Draft::first_step);
  const auto [period, count] = most_common(
      mapped(indexes(1, steps.size()), [&](size_t i) { return steps[i] - steps[i - 1]; }));
  const bool spans = count >= kSureIntervals || (count + 2) * period >= searched.count;
  if (period == 0 || count < 2 || !spans || 2 * count < steps.size() - 1) return;
  // One that takes far longer than those beside it is a stall, or part of a series of its own.
  std::vector<Draft*> larger;
  const auto differences = mapped(indexes(1, series.size()), [&](size_t i) {
    const auto [less_ns, more_ns] =
        std::minmax({series[i - 1]->excess_ns(), series[i]->excess_ns()});
    return static_cast<double>(more_ns - less_ns) / std::max<double>(less_ns, 1);
  });
  const double most_ratio =
      std::clamp(1 + kOutlierOfSpread * quantile(differences, 0.5), kLikeness, kOutlierOfSeries);
  for (size_t i = 0; i < series.size(); ++i) {
    Draft* draft = series[i];
    const int64_t beside_ns = std::max(series[i > 0 ? i - 1 : 1]->excess_ns(),
                                       series[i + 1 < series.size() ? i + 1 : i - 1]->excess_ns());
    if (draft->excess_ns() > most_ratio * std::max<double>(beside_ns, 0)) {
      larger.push_back(draft);
      continue;
    }
    for (const int times : {-2, -1, 1, 2}) {
      if (std::ranges::binary_search(steps, draft->first_step() + times * period))
        draft->period = period;
    }
  }
  if (larger.size() < series.size()) mark_period(larger, searched);
}

void mark_periods(std::vector<Draft>& drafts, StepRange searched) {
  std::unordered_map<uint64_t, boost::container::small_vector<Draft*, 4>> by_ranks;
  for (Draft& of : drafts)
    by_ranks[of.stride * kMaxRanks + of.members[0]->rank % (of.stride > 1 ? of.stride : kMaxRanks)]
        .push_back(&of);
  for (auto& [ranks, series] : by_ranks) mark_period({series.data(), series.size()}, searched);
}

bool is_selected(const Spell& spell, const query::Selection& selection) {
  return selection.has_rank(spell.rank) && selection.steps.overlaps(spell.steps);
}

// Without ranks if none is selected.
Episode episode_of(const Draft& draft, const query::Selection& selection) {
  Episode episode;
  episode.period = draft.period;
  for (const Spell* spell : draft.members) {
    if (!is_selected(*spell, selection)) continue;
    if (episode.ranks.empty() || spell->excess_ns() > episode.excess_ns())
      static_cast<Spell&>(episode) = *spell;
    episode.ranks.push_back(spell->rank);
    episode.all_ranks_excess_ns += spell->excess_ns();
  }
  return episode;
}

}  // namespace

void list_episodes(const query::Trace& trace, const std::vector<Spell>& spells, StepRange searched,
                   const query::Selection& selection, Stragglers& found) {
  std::vector<std::vector<Spell>> by_column(trace.regions().size());
  for (const Spell& spell : spells) by_column[spell.column].push_back(spell);
  const auto list = [&](size_t i) {
    std::vector<Spell> own = std::move(by_column[selection.columns[i]]);
    std::ranges::sort(own, {}, [](const Spell& of) { return std::pair(of.steps.first, of.rank); });
    std::vector<Draft> drafts = draft_region(trace.hosts(), own, searched);
    mark_periods(drafts, searched);
    Stragglers some;
    for (const Draft& draft : drafts) {
      Episode episode = episode_of(draft, selection);
      episode.exact &= !trace.regions()[episode.column].is_sampled();
      if (episode.ranks.empty()) continue;
      const bool is_output = draft.period != 0 && draft.writes();
      (is_output ? some.periodic : some.episodes).push_back(std::move(episode));
      for (const Spell* spell : draft.members) {
        if (!is_output && is_selected(*spell, selection)) some.spells.push_back(*spell);
      }
    }
    return some;
  };
  found.episodes.reserve(spells.size());
  query::parallel_in_order(selection.columns.size(), list, [&](size_t, const Stragglers& some) {
    append(found.episodes, some.episodes);
    append(found.periodic, some.periodic);
    append(found.spells, some.spells);
  });
  sort_episodes(found);
}

void mark_long_periods(StepRange searched, size_t among, Stragglers& found) {
  std::map<uint32_t, std::vector<Episode*>> by_column;
  for (Episode& of : std::span(found.episodes).first(std::min(found.episodes.size(), among))) {
    if (of.period == 0 && (of.ranks.size() >= kLeastSpaced || of.ranks.back() == 0))
      by_column[of.column].push_back(&of);
  }
  for (auto& [column, episodes] : by_column) {
    const auto stride_of = [](const Episode* of) {
      return std::accumulate(
          of->ranks.begin(), of->ranks.end(), uint64_t{0},
          [&](uint64_t all, uint64_t rank) { return std::gcd(all, rank - of->ranks[0]); });
    };
    std::erase_if(episodes, [&](const Episode* of) { return stride_of(of) == 1; });
    auto drafts = mapped(episodes, [&](const Episode* of) { return Draft{{of}, stride_of(of)}; });
    mark_periods(drafts, searched);
    for (const size_t i : indexes(drafts.size())) {
      if (drafts[i].period == 0) continue;
      episodes[i]->period = drafts[i].period;
      found.periodic.push_back(std::exchange(*episodes[i], {}));
    }
  }
  std::erase_if(found.episodes, [](const Episode& of) { return of.ranks.empty(); });
  std::map<std::pair<uint64_t, uint32_t>, const Episode*> output;  // By first step and column.
  for (const Episode& of : found.periodic) output[{of.steps.first, of.column}] = &of;
  std::erase_if(found.spells, [&](const Spell& of) {
    const auto own = output.find({of.steps.first, of.column});
    return own != output.end() && std::ranges::binary_search(own->second->ranks, of.rank);
  });
}

void sort_episodes(Stragglers& found) {
  for (std::vector<Episode>* episodes : {&found.episodes, &found.periodic}) {
    std::ranges::sort(*episodes, {}, [](const Episode& of) {
      return std::tuple(-of.excess_ns(), of.steps.first, of.rank, of.column);
    });
  }
}

}  // namespace laggard::analysis
