#include "query/rank_grid.h"

#include <array>
#include <regex>

#include "model/error.h"
#include "model/text.h"

namespace laggard::query {
namespace {

constexpr std::array<std::string_view, 3> kAxes = {"layer", "row", "column"};

}  // namespace

RankGrid RankGrid::parse(std::string_view text, uint32_t ranks) {
  static const std::regex form(R"((?:(\d{1,6})x)?(\d{1,6})x(\d{1,6}))", std::regex::icase);
  std::match_results<std::string_view::iterator> found;
  if (!std::regex_match(text.begin(), text.end(), found, form))
    throw Error("'{}' is not a grid's shape, such as 32x48 or 4x32x48", printable(text));
  RankGrid grid;
  uint64_t places = 1;
  for (size_t axis = found[1].matched ? 1 : 2; axis < found.size(); ++axis)
    places *= grid.sides.emplace_back(std::stoul(found[axis]));
  if (places != ranks)
    throw Error("a grid of {} has {} places, but the run has {} ranks", text, places, ranks);
  return grid;
}

std::vector<RankRange> RankGrid::ranks_at(std::span<const std::vector<RankRange>> places) const {
  std::vector<RankRange> ranks = {{0, 1}};
  for (size_t axis = 0; axis < sides.size(); ++axis) {
    std::vector<RankRange> finer;
    for (const RankRange& outer : ranks) {
      for (uint32_t line = outer.first; line < outer.end(); ++line) {
        for (const RankRange& inner : places[axis])
          finer.push_back({line * sides[axis] + inner.first, inner.count});
      }
    }
    ranks = merged(std::move(finer));
  }
  return ranks;
}

std::string RankGrid::describe(std::span<const uint32_t> ranks) const {
  std::vector<std::string> clauses;
  size_t box = 1;  // The ranks at every combination of the places that these have.
  for (size_t axis = sides.size(), stride = 1; axis-- > 0; stride *= sides[axis]) {
    std::vector<RankRange> places;
    for (const uint32_t rank : ranks)
      places.push_back({static_cast<uint32_t>(rank / stride % sides[axis]), 1});
    places = merged(std::move(places));
    const uint32_t count = count_of(places);
    if (places.size() > kAxes.size()) return "";
    box *= count;
    if (count == sides[axis]) continue;
    clauses.insert(clauses.begin(),
                   fmt::format("{}{} {}", kAxes[kAxes.size() - sides.size() + axis],
                               count == 1 ? "" : "s", to_text(places)));
  }
  if (clauses.empty() || ranks.empty() || 2 * ranks.size() < box) return "";
  return fmt::format("{}{}", ranks.size() < box ? "a patch in " : "", fmt::join(clauses, ", "));
}

}  // namespace laggard::query
