#include "analysis/stalls/value_search.h"

#include <algorithm>

#include "analysis/stalls/chapter_search.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Windows are searched in chapters of this many. They are counted from the trace's start, so that
// a selection changes no verdict. Each is seen with a margin in which its longest spell can end.
constexpr size_t kChapterWindows = 512;
constexpr size_t kMarginWindows = kLongestStallSteps + 16;
// The most levels, and the most chapters of a narrow run, that are held at once.
constexpr size_t kMostLevels = size_t{96} << 20;
constexpr size_t kMostChapters = 32;

StepRange steps_between(const query::Trace& trace, size_t first_window, size_t end_window) {
  const std::span<const query::Window> all = trace.windows();
  const uint64_t first = all[first_window].steps.first;
  return {first, all[std::min(end_window, all.size()) - 1].steps.end() - first};
}

std::vector<Chapter> chapters_of(const query::Trace& trace, StepRange steps) {
  const std::span<const query::Window> windows = trace.windows(steps);
  std::vector<Chapter> chapters;
  if (windows.empty()) return chapters;
  const size_t first = windows.data() - trace.windows().data();
  for (size_t start = first - first % kChapterWindows; start < first + windows.size();
       start += kChapterWindows) {
    const size_t end = start + kChapterWindows;
    chapters.push_back(
        {steps_between(trace, start, end),
         steps_between(trace, start - std::min(start, kMarginWindows), end + kMarginWindows)});
  }
  return chapters;
}

// Ranks are compared across as many tiles as fit, taken from all over the run so that a stall on
// one part of it leaves some spared.
std::vector<std::vector<uint32_t>> tile_sets(const query::Trace& trace, size_t planes,
                                             const query::Selection& selection) {
  const Tiling tiling = trace.tiling();
  const size_t tile_levels =
      planes * trace.regions().size() * std::min(tiling.tile_ranks, tiling.ranks);
  const size_t most_tiles = std::max<size_t>(kMostLevels / std::max<size_t>(tile_levels, 1), 2);
  std::vector<std::vector<uint32_t>> sets((tiling.tiles() + most_tiles - 1) / most_tiles);
  for (uint32_t tile = 0; tile < tiling.tiles(); ++tile) sets[tile % sets.size()].push_back(tile);
  const std::vector<uint32_t> wanted = selection.tiles(tiling);
  std::erase_if(
      sets, [&](const auto& set) { return std::ranges::find_first_of(set, wanted) == set.end(); });
  return sets;
}

// Searches chapters that are decoded together, and marks the stored spells that they refute.
void search_chapters(const query::Trace& trace, std::span<const Chapter> chapters,
                     std::span<const std::vector<uint32_t>> sets, std::span<const Spell> stored,
                     std::span<uint8_t> refuted, ValueSearch& found) {
  const StepRange seen = {chapters[0].seen.first,
                          chapters.back().seen.end() - chapters[0].seen.first};
  const WindowPlanes planes(trace, trace.blocks(seen), found.unreadable);
  std::vector<size_t> nearby;
  for (size_t i = 0; i < stored.size(); ++i) {
    if (seen.contains(stored[i].steps.first)) nearby.push_back(i);
  }
  for (const std::vector<uint32_t>& tiles : sets) {
    const std::vector<DecodedLevels> groups = decode_levels(planes, tiles, found.unreadable);
    query::parallel_in_order(
        groups.size() * chapters.size(),
        [&](size_t task) {
          const ChapterSearch search(planes, groups[task % groups.size()],
                                     chapters[task / groups.size()]);
          std::vector<Spell> spells = search.find_spells();
          for (const size_t i : nearby) {
            if (search.refutes(stored[i], spells)) refuted[i] = 1;
          }
          return spells;
        },
        [&](size_t, const std::vector<Spell>& spells) {
          found.spells.insert(found.spells.end(), spells.begin(), spells.end());
        });
  }
}

ValueSearch search(const query::Trace& trace, std::span<const Chapter> chapters,
                   size_t chapter_planes, const query::Selection& selection,
                   std::vector<Spell>& stored) {
  const std::vector<std::vector<uint32_t>> sets = tile_sets(trace, chapter_planes, selection);
  const size_t chapter_levels =
      kChapterWindows * std::max<size_t>(trace.regions().size(), 1) * trace.ranks();
  const size_t at_once = std::clamp<size_t>(kMostLevels / chapter_levels, 1, kMostChapters);
  ValueSearch found;
  std::vector<uint8_t> refuted(stored.size());
  for (size_t first = 0; first < chapters.size(); first += at_once)
    search_chapters(trace, chapters.subspan(first, std::min(at_once, chapters.size() - first)),
                    sets, stored, refuted, found);
  std::vector<Spell> upheld;
  for (size_t i = 0; i < stored.size(); ++i) {
    if (refuted[i] == 0) upheld.push_back(stored[i]);
  }
  stored = std::move(upheld);
  return found;
}

}  // namespace

StepRange with_surroundings(const query::Trace& trace, StepRange steps) {
  const uint64_t reach = std::min<uint64_t>(steps.first, kLongestStallSteps);
  const std::vector<Chapter> chapters =
      chapters_of(trace, {steps.first - reach, steps.count + reach});
  if (chapters.empty()) return {};
  return {chapters[0].seen.first, chapters.back().seen.end() - chapters[0].seen.first};
}

ValueSearch search_widely(const query::Trace& trace, StepRange steps,
                          const query::Selection& selection, std::vector<Spell>& stored) {
  const uint64_t reach = std::min<uint64_t>(steps.first, kLongestStallSteps);
  return search(trace, chapters_of(trace, {steps.first - reach, steps.count + reach}),
                std::min(kChapterWindows + 2 * kMarginWindows, trace.windows().size()), selection,
                stored);
}

ValueSearch search_within(const query::Trace& trace, StepRange steps,
                          const query::Selection& selection, std::vector<Spell>& stored) {
  const Chapter chapter = {steps, steps};
  return search(trace, {&chapter, 1}, trace.windows(steps).size(), selection, stored);
}

}  // namespace laggard::analysis
