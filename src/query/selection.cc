#include "query/selection.h"

#include <boost/algorithm/string/split.hpp>

#include <algorithm>
#include <charconv>

#include "model/error.h"
#include "model/region_numbers.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/named_steps.h"

namespace laggard::query {
namespace {

std::vector<std::string> split_at(char mark, std::string_view text) {
  std::vector<std::string> parts;
  return boost::split(parts, text, [=](char c) { return c == mark; });
}

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return number;
}

// Empty unless `text` is "N", "N-M" or "N-" within the numbers below `end`.
std::optional<Range<uint64_t>> parse_range(std::string_view text, uint64_t end) {
  const size_t dash = text.find('-');
  const std::optional<uint64_t> first = parse_number(text.substr(0, dash));
  std::optional<uint64_t> last = first;
  if (dash != std::string_view::npos) {
    last = dash + 1 == text.size() ? end - 1 : parse_number(text.substr(dash + 1));
  }
  if (!first || !last || *first > *last || *last >= end || end == 0) return std::nullopt;
  return Range<uint64_t>{*first, *last - *first + 1};
}

std::vector<RankRange> parse_patch(const std::string& text, const RankGrid& grid) {
  const std::vector<std::string> axes = split_at('x', text);
  if (axes.size() != grid.sides.size())
    throw Error("'{}' needs a --grid that has {} axes", printable(text), axes.size());
  return grid.ranks_at(
      mapped(indexes(axes.size()), [&](size_t i) { return parse_ranks(axes[i], grid.sides[i]); }));
}

// As the commands show it, or by its bytes.
std::optional<size_t> column_called(std::string_view text, const Trace& trace) {
  const auto shown = trace.column_of(unescaped(text));
  return shown ? shown : trace.column_of(text);
}

Range<uint64_t> columns_named(std::string_view text, const Trace& trace) {
  if (const auto column = column_called(text, trace)) return {*column, 1};
  if (const auto numbered = parse_range(text, trace.regions().size())) {
    check_range_of_columns(trace.regions(), numbered->first, numbered->end() - 1);
    return *numbered;
  }
  throw UnknownName("the trace has no region '{}'; `laggard info` lists its regions",
                    printable(text));
}

}  // namespace

Selection Selection::all(const Trace& trace) {
  const auto columns = indexes(trace.regions().size());
  return {.ranks = {{0, trace.ranks()}}, .columns = {columns.begin(), columns.end()}};
}

std::vector<RankRange> Selection::peers(const Trace& trace) const {
  return group ? trace.groups().at(*group).ranks : std::vector<RankRange>{{0, trace.ranks()}};
}

StepRange Selection::steps_of_peers(const Trace& trace) const {
  const uint64_t end = group ? trace.end_of(peers(trace)) : trace.steps();
  if (end == trace.steps()) return steps;
  if (end <= steps.first) {
    throw Error("the group {} had ended before step {}; select earlier steps",
                in_quotes(trace.groups()[group.value_or(0)].name), end);
  }
  return steps.within({0, end});
}

std::vector<uint32_t> Selection::rank_list() const { return query::rank_list(ranks); }

bool Selection::has_rank(uint32_t rank) const {
  const auto found = std::ranges::upper_bound(ranks, rank, {}, &RankRange::end);
  return found != ranks.end() && found->contains(rank);
}

bool Selection::has_column(size_t column) const {
  return std::ranges::find(columns, column) != columns.end();
}

RankRange Selection::span_in(RankRange some) const {
  const std::vector<RankRange> own = overlap(ranks, {some});
  return {own.front().first, own.back().end() - own.front().first};
}

std::vector<uint32_t> Selection::tiles(const Tiling& tiling) const {
  std::vector<uint32_t> tiles;
  for (const RankRange& range : ranks) {
    const uint32_t last = tiling.tile_of(range.end() - 1);
    for (uint32_t tile = tiling.tile_of(range.first); tile <= last; ++tile) {
      if (tiles.empty() || tiles.back() != tile) tiles.push_back(tile);
    }
  }
  return tiles;
}

std::vector<uint32_t> rank_list(const std::vector<RankRange>& ranges) {
  std::vector<uint32_t> ranks;
  for (const RankRange& range : ranges) append(ranks, indexes(range.first, range.end()));
  return ranks;
}

std::vector<RankRange> ranges_of(std::span<const uint32_t> ranks) {
  std::vector<RankRange> ranges;
  for (const uint32_t rank : ranks) {
    if (ranges.empty() || ranges.back().end() != rank) ranges.push_back({rank, 0});
    ++ranges.back().count;
  }
  return ranges;
}

StepRange parse_steps(std::string_view text) {
  if (const auto steps = parse_range(text, kEveryStep.end())) return *steps;
  throw Error("'{}' is not a range of steps, such as 7, 100-199 or 100-", printable(text));
}

std::vector<RankRange> parse_ranks(std::string_view text, uint32_t ranks) {
  std::vector<RankRange> ranges;
  for (const std::string& part : split_at(',', text)) {
    const auto range = parse_range(part, ranks);
    if (!range) {
      throw Error("'{}' is not a rank or a range of ranks within 0-{}", printable(part), ranks - 1);
    }
    ranges.push_back({static_cast<uint32_t>(range->first), static_cast<uint32_t>(range->count)});
  }
  return merged(std::move(ranges));
}

std::vector<size_t> parse_regions(const std::vector<std::string>& texts, const Trace& trace) {
  std::vector<size_t> columns;
  for (const std::string& text : texts) {
    for (const auto& part : column_called(text, trace) ? std::vector{text} : split_at(',', text)) {
      const Range<uint64_t> named = columns_named(part, trace);
      for (size_t column = named.first; column < named.end(); ++column) {
        if (std::ranges::find(columns, column) == columns.end()) columns.push_back(column);
      }
    }
  }
  return columns;
}

size_t parse_group(std::string_view text, const Trace& trace) {
  const std::vector<Group>& groups = trace.groups();
  const auto found = std::ranges::find(groups, unescaped(text), &Group::name);
  if (found != groups.end()) return found - groups.begin();
  if (const auto number = parse_number(text); number && *number < groups.size()) return *number;
  throw UnknownName("the trace has no group '{}'; `laggard info` lists its groups",
                    printable(text));
}

Selection select(const Trace& trace, const SelectionText& text) {
  Selection selection = Selection::all(trace);
  if (!text.grid.empty()) selection.grid = RankGrid::parse(text.grid, trace.ranks());
  selection.steps = steps_named(text.steps, {&trace, 1}, text.awaits_times);
  if (!text.ranks.empty()) {
    const bool patch = text.ranks.find('x') != std::string::npos;
    selection.ranks =
        patch ? parse_patch(text.ranks, selection.grid) : parse_ranks(text.ranks, trace.ranks());
  }
  if (!text.group.empty()) {
    selection.group = parse_group(text.group, trace);
    selection.ranks = overlap(selection.ranks, selection.peers(trace));
    if (selection.ranks.empty()) {
      throw Error("none of the ranks {} is in the group '{}'", text.ranks, printable(text.group));
    }
  }
  if (!text.regions.empty()) selection.columns = parse_regions(text.regions, trace);
  return selection;
}

}  // namespace laggard::query
