#include "query/history.h"

#include <algorithm>
#include <mutex>

#include "model/sequences.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/progress.h"

namespace laggard::query {
namespace {

constexpr std::string_view kName = "history";
constexpr size_t kMostSpans = 128;
constexpr size_t kLeastSpans = 4;
// One that is not kept has so many.
constexpr size_t kPassingSpans = 16;
// A list takes as long to decode as the levels of so many values.
constexpr double kValuesLikeList = 5000;
// Their levels take about four seconds of one core.
constexpr double kManyValues = 2e10;

// One sum for each of the tile's ranks. A whole block needs only its levels, which is far quicker.
std::vector<double> sum_tile(const Trace& trace, const Selection& selection,
                             const BlockReader& reader, uint32_t tile) {
  const std::vector<StepRange>& windows = reader.block().shape.windows;
  std::vector<double> sums_ns(trace.tiling().ranks_of({0, tile}).count);
  TileSelection part = {.columns = selection.columns, .planes = {}};
  for (size_t plane = 0; plane < windows.size(); ++plane)
    part.planes[plane] = selection.steps.overlaps(windows[plane]);
  reader.decode_sums(tile, part, part.planes.count() == windows.size(),
                     [&](size_t, auto line, double times) {
                       for (size_t i = 0; i < line.size(); ++i)
                         sums_ns[i] += times * static_cast<double>(line[i]);
                     });
  return sums_ns;
}

// It may have half of the room for sums, and its totals take as much as two spans.
size_t span_count(const Trace& trace) {
  const size_t lines =
      room_for_sums(trace) / 2 / (sizeof(float) * trace.ranks() + sizeof(History::Span));
  return std::min(std::clamp(lines, kLeastSpans + 2, kMostSpans + 2) - 2, trace.block_count());
}

History make_history(const Trace& trace, size_t count) {
  Selection work = Selection::all(trace);
  work.columns = trace.columns_of_kind(RegionKind::kWork);
  History history = {{}, std::vector<int64_t>(trace.ranks()), {}};
  history.sums_ns.reserve(count * trace.ranks());
  Progress progress("Adding up each rank's work", count);
  for (const size_t i : indexes(count)) {
    const size_t first = i * trace.block_count() / count;
    const Range<size_t> blocks = {first, (i + 1) * trace.block_count() / count - first};
    const auto saved_steps = [&](size_t of) { return trace.block(of).times.size(); };
    history.spans.push_back(
        {blocks, spanning(trace.block(first).steps(), trace.block(blocks.end() - 1).steps()),
         sum_of(indexes(first, blocks.end()), saved_steps)});
    for (size_t rank = 0; const int64_t ns : sum_blocks(trace, work, blocks)) {
      history.totals_ns[rank++] += ns;
      history.sums_ns.push_back(static_cast<float>(ns));
    }
    progress.advance();
  }
  return history;
}

}  // namespace

std::vector<int64_t> sum_blocks(const Trace& trace, const Selection& selection,
                                Range<size_t> blocks) {
  const std::vector<uint32_t> tiles = selection.tiles(trace.tiling());
  std::vector<int64_t> all_ns(trace.ranks());  // Integers add up alike in any order.
  std::mutex mutex;
  Progress progress("Adding up each rank's work", blocks.count);
  parallel_for(blocks.count, [&](size_t i) {
    const BlockReader reader(trace, blocks.first + i);
    parallel_for(tiles.size(), [&](size_t j) {
      const std::vector<double> sums_ns = sum_tile(trace, selection, reader, tiles[j]);
      const std::lock_guard lock(mutex);
      uint32_t rank = trace.tiling().ranks_of({0, tiles[j]}).first;
      for (const double ns : sums_ns) all_ns[rank++] += static_cast<int64_t>(ns);
    });
    progress.advance();
  });
  return all_ns;
}

bool is_worth_a_history(const Trace& trace) {
  return static_cast<double>(trace.steps()) * static_cast<double>(trace.regions().size()) *
                 (trace.ranks() + kValuesLikeList) >
             kManyValues &&
         trace.block_count() > kMostSpans;
}

std::optional<History> stored_history(const Trace& trace) { return load<History>(trace, kName); }

History history_of(const Trace& trace, std::string* problem) {
  if (std::optional<History> stored = stored_history(trace)) return *std::move(stored);
  History history = make_history(trace, span_count(trace));
  std::string failure = store(trace, kName, history);
  if (problem != nullptr) *problem = std::move(failure);
  return history;
}

std::vector<Period> periods_of(const Trace& trace, const std::vector<RankRange>& ranks) {
  const History history = is_worth_a_history(trace)
                              ? history_of(trace)
                              : make_history(trace, std::min(kPassingSpans, trace.block_count()));
  const std::vector<uint32_t> own = rank_list(ranks), all = rank_list({{0, trace.ranks()}});
  std::vector<Period> periods = parallel_map(history.spans.size(), [&](size_t i) {
    const History::Span& span = history.spans[i];
    const auto step_ns = [&](std::span<const uint32_t> some) {
      const double steps = sum_of(some, [&](uint32_t rank) -> double {
        const uint64_t end = trace.presence().end_of(rank);
        if (end >= span.steps.end()) return static_cast<double>(span.saved_steps);
        const Range<size_t> blocks = trace.blocks(span.steps.within({0, end}));
        return sum_of(indexes(blocks.first, blocks.end()), [&](size_t of) {
          const std::vector<StepTime>& times = trace.block(of).times;
          return static_cast<double>(std::ranges::lower_bound(times, end, {}, &StepTime::step) -
                                     times.begin());
        });
      });
      const double ns =
          sum_of(some, [&](uint32_t rank) -> double { return history.line(i)[rank]; });
      return steps > 0 ? ns / steps : -1;
    };
    return Period{span.steps, step_ns(own), step_ns(all)};
  });
  std::erase_if(periods, [](const Period& of) { return of.ns < 0; });
  return periods;
}

}  // namespace laggard::query
