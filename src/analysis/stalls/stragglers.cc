#include "analysis/stalls/stragglers.h"

#include <algorithm>
#include <tuple>

#include "analysis/stalls/episodes.h"
#include "analysis/stalls/holdups.h"
#include "analysis/stalls/leads.h"
#include "analysis/stalls/stored_spells.h"
#include "analysis/stalls/value_search.h"
#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

// Of two accounts of one stall, a longer one replaces the other if its mean step has nearly as much
// excess, or the whole clearly more. Otherwise it is only a widened window around the same steps.
constexpr double kAsSlow = 0.95;
constexpr double kFullerAccount = 1.15;

double values_in(const query::Trace& trace, Range<size_t> blocks) {
  double cells = 0;
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    const BlockShape& shape = trace.block(block).shape;
    cells += static_cast<double>(shape.windows.size() * shape.regions.size());
  }
  return cells * trace.ranks();
}

StepRange steps_of(const query::Trace& trace, Range<size_t> blocks) {
  const uint64_t first = trace.block(blocks.first).steps().first;
  return {first, trace.block(blocks.end() - 1).steps().end() - first};
}

// Adds the spells of `more` that `known` lacks, or has only part of.
void merge_spells(std::vector<Spell>& known, const std::vector<Spell>& more) {
  std::ranges::stable_sort(known, {},
                           [](const Spell& of) { return std::pair(of.rank, of.steps.first); });
  uint64_t longest = 0;
  for (const Spell& spell : known) longest = std::max(longest, spell.steps.count);
  std::vector<bool> replaced(known.size());
  std::vector<Spell> merged;
  for (const Spell& spell : more) {
    const auto place_of = [&](uint64_t step) {
      return static_cast<size_t>(
          std::ranges::lower_bound(
              known, std::pair(spell.rank, step), {},
              [](const Spell& of) { return std::pair(of.rank, of.steps.first); }) -
          known.begin());
    };
    std::vector<size_t> same;
    double known_ns = 0;
    uint64_t known_steps = 0;
    for (size_t i = place_of(spell.steps.first - std::min(spell.steps.first, longest)),
                end = place_of(spell.steps.end());
         i < end; ++i) {
      const bool same_regions =
          known[i].column == spell.column ||
          (known[i].elsewhere_ns + spell.elsewhere_ns > 0 && spell.has_ratio_like(known[i]));
      if (!same_regions || !known[i].steps.overlaps(spell.steps)) continue;
      same.push_back(i);
      known_ns += static_cast<double>(known[i].excess_ns());
      known_steps += known[i].steps.count;
    }
    const auto ns = static_cast<double>(spell.excess_ns());
    const bool as_slow = ns * known_steps >= kAsSlow * known_ns * spell.steps.count;
    if (spell.steps.count <= known_steps || (!as_slow && ns < kFullerAccount * known_ns)) continue;
    for (const size_t i : same) replaced[i] = true;
    merged.push_back(spell);
  }
  for (size_t i = 0; i < known.size(); ++i) {
    if (!replaced[i]) merged.push_back(known[i]);
  }
  known = std::move(merged);
}

void keep_selected(std::vector<Unreadable>& unreadable, StepRange steps) {
  std::erase_if(unreadable, [&](const Unreadable& of) { return !of.steps.overlaps(steps); });
  const auto same = [](const Unreadable& a, const Unreadable& b) { return a.steps == b.steps; };
  std::ranges::sort(unreadable, {},
                    [](const Unreadable& of) { return std::tie(of.steps.first, of.complaint); });
  unreadable.erase(std::unique(unreadable.begin(), unreadable.end(), same), unreadable.end());
}

}  // namespace

// What is kept of one block's summary.
struct StragglerSearch::Digest {
  bool read = false;
  bool overfull = false;
  bool searched = false;
  std::vector<Spell> spells;
  std::vector<Tick> ticks;
  // These stand in for the values where those are not searched.
  BlockEnds ends;
  BlockPeaks peaks;
};

StragglerSearch::StragglerSearch(const query::Trace& trace, query::Selection selection,
                                 double most_values, Leads leads)
    : trace_(trace), selection_(std::move(selection)), most_values_(most_values), leads_(leads) {
  StepRange& steps = selection_.steps;
  steps.count = std::min(steps.count, trace.steps() - std::min(trace.steps(), steps.first));
  blocks_ = trace.blocks(with_surroundings(trace, steps));
  whole_ = values_in(trace, blocks_) <= most_values;
  digests_.resize(blocks_.count);
}

StragglerSearch::~StragglerSearch() = default;

void StragglerSearch::add(size_t block, const Summary& summary) {
  if (!blocks_.contains(block)) return;
  const query::Block& source = trace_.block(block);
  Digest& digest = digests_[block - blocks_.first];
  digest.read = true;
  digest.overfull = summary.stalls_dropped;
  digest.searched = whole_;
  digest.spells = spells_in(source, summary);
  digest.ticks = ticks_in(source, summary);
  if (whole_) return;
  digest.ends = BlockEnds(source, summary);
  if (leads_ == Leads::kFollowed) digest.peaks = BlockPeaks(trace_, source, summary);
}

void StragglerSearch::read_the_rest(std::vector<Unreadable>& unreadable) {
  query::parallel_in_order(
      blocks_.count,
      [&](size_t i) -> std::optional<std::string> {
        try {
          if (!digests_[i].read)
            add(blocks_.first + i, query::read_summary(trace_, blocks_.first + i));
          return std::nullopt;
        } catch (const Error& error) {
          return error.what();
        }
      },
      [&](size_t i, const std::optional<std::string>& complaint) {
        if (complaint) unreadable.push_back({trace_.block(blocks_.first + i).steps(), *complaint});
      });
}

// The best that the allowance covers. A selection of a few blocks is its own lead.
std::vector<Range<size_t>> StragglerSearch::leads_to_follow() {
  std::vector<BlockPeaks> peaks;
  peaks.reserve(digests_.size());
  for (Digest& digest : digests_) peaks.push_back(std::move(digest.peaks));
  std::vector<Range<size_t>> leads = find_leads(trace_, blocks_.first, peaks);
  const Range<size_t> selected = trace_.blocks(selection_.steps);
  const uint64_t reach = std::min(selection_.steps.first, kLastingSteps);
  leads.insert(leads.begin(), trace_.blocks({selection_.steps.first - reach,
                                             reach + selection_.steps.count + kLastingSteps}));

  std::vector<Range<size_t>> followed;
  double values_left = most_values_;
  for (const Range<size_t> lead : leads) {
    const double values = values_in(trace_, lead);
    const auto covers = [&](Range<size_t> of) {
      return of.contains(lead.first) && of.end() >= lead.end();
    };
    if (values > values_left || !lead.overlaps(selected) || std::ranges::any_of(followed, covers))
      continue;
    values_left -= values;
    followed.push_back(lead);
    for (size_t block = lead.first; block < lead.end(); ++block) {
      if (blocks_.contains(block)) digests_[block - blocks_.first].searched = true;
    }
  }
  return followed;
}

// Whether a stored spell may end where it seems to, and is not the start or end of new load.
bool StragglerSearch::may_end(const Spell& spell) const {
  const Range<size_t> own = trace_.blocks(spell.steps);
  const StepRange steps = steps_of(trace_, own);
  const auto allowed_by = [&](size_t block) {
    if (!blocks_.contains(block)) return spell.steps.count <= kBriefSteps;
    const Digest& digest = digests_[block - blocks_.first];
    const bool values_tell = digest.searched && digests_[own.first - blocks_.first].searched;
    return values_tell || digest.ends.allows_end_of(spell, trace_.block(block));
  };
  return spell.steps.count <= kLongestStallSteps &&
         (spell.steps.first > steps.first || allowed_by(own.first - 1)) &&
         (spell.steps.end() < steps.end() || allowed_by(own.end()));
}

Stragglers StragglerSearch::finish() && {
  Stragglers found;
  if (blocks_.count == 0) return found;
  read_the_rest(found.unreadable);
  const std::vector<Range<size_t>> leads =
      whole_ || leads_ == Leads::kIgnored ? std::vector<Range<size_t>>() : leads_to_follow();

  std::vector<Spell> spells;
  std::vector<Tick> ticks;
  for (size_t i = 0; i < digests_.size(); ++i) {
    Digest& digest = digests_[i];
    spells.insert(spells.end(), digest.spells.begin(), digest.spells.end());
    std::ranges::move(digest.ticks, std::back_inserter(ticks));
    const query::Block& block = trace_.block(blocks_.first + i);
    if (!digest.read || !block.steps().overlaps(selection_.steps)) continue;
    if (!digest.searched) found.unsearched_steps += block.shape.saved_steps();
    if (digest.overfull) found.overfull_steps += block.shape.saved_steps();
  }
  spells = join_spells(std::move(spells));
  std::erase_if(spells, [&](const Spell& spell) { return !may_end(spell); });

  std::vector<Spell> decoded;
  const auto take = [&](const ValueSearch& search) {
    merge_spells(decoded, search.spells);
    found.unreadable.insert(found.unreadable.end(), search.unreadable.begin(),
                            search.unreadable.end());
  };
  if (whole_) take(search_widely(trace_, selection_.steps, selection_, spells));
  for (const Range<size_t> lead : leads)
    take(search_within(trace_, steps_of(trace_, lead), selection_, spells));
  if (!decoded.empty()) merge_spells(spells, decoded);
  if (!ticks.empty()) merge_spells(spells, find_holdups(ticks));

  list_episodes(trace_, spells, steps_of(trace_, blocks_), selection_, found);
  keep_selected(found.unreadable, selection_.steps);
  return found;
}

bool is_ongoing(const query::Trace& trace, const Episode& episode) {
  return episode.steps.end() == trace.block(trace.block_count() - 1).steps().end();
}

}  // namespace laggard::analysis
