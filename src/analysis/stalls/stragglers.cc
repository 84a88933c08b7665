#include "analysis/stalls/stragglers.h"

#include <algorithm>
#include <cmath>

#include "analysis/stalls/decoded_levels.h"
#include "model/sequences.h"
#include "query/block_reader.h"
#include "query/figures.h"
#include "query/parallel.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

double values_in(const query::Trace& trace, Range<size_t> blocks) {
  size_t cells = 0;
  for (size_t index = blocks.first; index < blocks.end(); ++index) {
    const query::Block& block = trace.block(index);
    if (shows_steps(block)) cells += block.times.size() * block.columns.size();
  }
  return static_cast<double>(cells) * trace.ranks();
}

StepRange steps_of(const query::Trace& trace, Range<size_t> blocks) {
  const uint64_t first = trace.block(blocks.first).steps().first;
  return {first, trace.block(blocks.end() - 1).steps().end() - first};
}

Range<size_t> blocks_around(const query::Trace& trace, StepRange steps) {
  StepRange all = widened_by(steps.within({0, trace.steps()}), kLongestStallSteps);
  for (const Chapter& chapter : chapters_of(trace, steps))
    all = merged<uint64_t>({all, chapter.seen})[0];
  return trace.blocks(all);
}

// The searches take the zeros after a rank's finish for its falling back. So its spells are held to
// that end, as all others are to the trace's.
bool is_only_life(const query::Trace& trace, const Spell& spell) {
  const uint64_t end = trace.end_of({{spell.rank, 1}});
  if (end == trace.steps()) return false;
  if (spell.steps.first >= end) return true;
  if (spell.steps.first == 0) return !is_start_up(spell.steps, end);
  // Decoded values fall in the window that the rank fills only in part.
  const StepRange last = spell.exact ? StepRange{end - 1, 1} : trace.whole_windows({end - 1, 1});
  return spell.steps.count > kBriefSteps &&
         spell.steps.end() + (last.count > 1 ? 1 : 0) > last.first;
}

// Of two accounts of one event, the one with more excess is better, unless it takes many more steps
// for that, as a widened window does.
double worth_of(const Spell& spell) {
  return spell.excess_ns() * (spell.exact ? kLeastRise : 1) / std::pow(spell.steps.count, 0.25);
}

// Shows `settle` each two spells of one rank that overlap, and drops those that it gives no time.
void settle_overlaps(std::vector<Spell>& spells, const auto& settle) {
  for (auto a = spells.begin(); a != spells.end(); ++a) {
    for (auto b = a + 1; b != spells.end() && b->rank == a->rank && b->steps.overlaps(a->steps);
         ++b) {
      if (a->ns > 0 && b->ns > 0) settle(*a, *b);
    }
  }
  std::erase_if(spells, [](const Spell& of) { return of.ns == 0; });
}

void keep_better(Spell& a, Spell& b) { (worth_of(b) > worth_of(a) ? a : b).ns = 0; }

std::vector<Spell> without_repeats(std::vector<Spell> spells) {
  std::ranges::stable_sort(spells, {},
                           [](const Spell& of) { return std::pair(of.rank, of.steps.first); });
  settle_overlaps(spells, [](Spell& a, Spell& b) {
    if (a.column != b.column) return;
    a.stored = b.stored = a.stored || b.stored;
    keep_better(a, b);
  });
  // A part of a lag that stands out alone keeps its name, and the lag gives up that much.
  settle_overlaps(spells, [](Spell& a, Spell& b) {
    Spell& lag = a.elsewhere_ns > 0 ? a : b;
    const Spell& part = a.elsewhere_ns > 0 ? b : a;
    if (lag.elsewhere_ns == 0) return;
    if (part.elsewhere_ns == 0 && part.stored && lag.stored) {
      if (part.steps == lag.steps) lag.elsewhere_ns -= std::min(lag.elsewhere_ns, part.excess_ns());
    } else if (a.steps == b.steps || a.has_ratio_like(b)) {
      keep_better(a, b);
    }
  });
  return spells;
}

}  // namespace

StragglerSearch::StragglerSearch(const query::Trace& trace, query::Selection selection,
                                 double most_values, Leads leads)
    : trace_(trace),
      selection_(std::move(selection)),
      most_values_(most_values),
      leads_(leads),
      digests_(trace, blocks_around(trace, selection_.steps)),
      whole_(values_in(trace, digests_.blocks()) <= most_values) {
  selection_.steps = selection_.steps.within({0, trace.steps()});
}

// The best leads that the allowance covers. A selection of a few blocks is its own lead.
std::vector<Chapter> StragglerSearch::choose_chapters() const {
  if (whole_) return chapters_of(trace_, selection_.steps);
  if (leads_ == Leads::kIgnored) return {};
  std::vector<Lead> leads = digests_.leads();
  leads.insert(leads.begin(), {selection_.steps});
  std::vector<Chapter> chapters;
  double values_left = most_values_;
  for (const Lead& lead : leads) {
    const Range<size_t> blocks = trace_.blocks(widened_by(lead.steps, kSideSteps));
    const auto overlaps = [&](const Chapter& of) { return of.steps.overlaps(lead.steps); };
    if (blocks.count == 0 || values_in(trace_, blocks) > values_left ||
        !lead.steps.overlaps(selection_.steps) || std::ranges::any_of(chapters, overlaps))
      continue;
    values_left -= values_in(trace_, blocks);
    // Near its ends, too little is seen to judge a spell.
    const StepRange seen = steps_of(trace_, blocks);
    const uint64_t first = std::min(lead.steps.first, seen.first + kSideSteps);
    chapters.push_back(
        {{first, std::max(lead.steps.end(), seen.end() - std::min(seen.end(), kSideSteps)) - first},
         seen});
  }
  return chapters;
}

Stragglers StragglerSearch::finish() {
  Stragglers found;
  const Range<size_t> blocks = digests_.blocks();
  if (blocks.count == 0) return found;
  query::Attempts attempts;
  query::parallel_for(blocks.count, [&](size_t i) {
    const size_t block = blocks.first + i;
    if (!digests_.has(block))
      attempts.run([&] { add(block, query::settled_summary(trace_, block)); }, block);
  });
  const std::vector<Chapter> chapters = choose_chapters();
  const auto is_searched = [&](StepRange steps) {
    return whole_ || std::ranges::any_of(
                         chapters, [&](const Chapter& of) { return of.steps.overlaps(steps); });
  };
  std::vector<Spell> spells = digests_.spells();
  const auto is_shown = [&](const Spell& of) {
    const Range<size_t> own = trace_.blocks(of.steps);
    return is_searched({of.steps.first, 1}) &&
           std::ranges::all_of(indexes(own.first, own.end()),
                               [&](size_t block) { return shows_steps(trace_.block(block)); });
  };
  const Searched searched =
      search_values(trace_, chapters, selection_, filtered(spells, is_shown), attempts);
  std::erase_if(spells, is_shown);
  append(spells, searched.spells);
  std::erase_if(spells, [&](const Spell& of) { return is_only_life(trace_, of); });
  append(spells, digests_.holdups());
  // A lag in several regions must not lose its part in a selected one to the account of another.
  std::erase_if(spells, [&](const Spell& of) { return !selection_.has_column(of.column); });
  list_episodes(trace_, without_repeats(std::move(spells)), steps_of(trace_, blocks), selection_,
                found);

  for (const StepRange steps : merged(searched.with_load))
    found.load_steps += steps.within(selection_.steps).count;
  for (size_t index = blocks.first; index < blocks.end(); ++index) {
    const query::Block& block = trace_.block(index);
    if (!block.steps().overlaps(selection_.steps)) continue;
    if (attempts.problems.contains(index))
      found.unreadable.push_back({block.steps(), attempts.problems[index]});
    if (digests_.has(index) && !is_searched(block.steps()) && shows_steps(block))
      found.unsearched_steps += block.shape.saved_steps();
    const auto is_own = [&](StepRange of) { return of.overlaps(block.steps()); };
    if (digests_.is_overfull(index) || std::ranges::any_of(searched.overfull, is_own))
      found.overfull_steps += block.shape.saved_steps();
    if (block.shape.wide()) {
      found.blind_steps += block.shape.saved_steps();
    } else if (block.cut() == query::Cut::kClock) {
      found.ticks += block.shape.saved_steps();
    } else if (!block.shape.has_work_steps()) {
      found.summed_steps += block.shape.saved_steps();
    }
  }
  return found;
}

}  // namespace laggard::analysis
