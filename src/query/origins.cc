#include "query/origins.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "model/origin.h"
#include "model/sequences.h"
#include "query/describe.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

using Kind = format::Origins::Kind;

Joining joining_of(const Kind& kind) {
  return Origin::unpacked(uint64_t{kind.joining()} << 32).joining;
}

std::vector<RankRange> lowest_of(const Kind& kind) {
  return mapped(kind.lowest(), [](const format::RankRange& of) {
    return RankRange{of.first(), of.count()};
  });
}

}  // namespace

std::string joining_text(const format::Origins& origins) {
  if (origins.kinds().empty()) return {};
  const Joining weakest = std::ranges::max(mapped(origins.kinds(), joining_of));
  if (weakest == Joining::kUnknown) return {};
  if (weakest == Joining::kByMpi) return "by MPI";
  return fmt::format("{}, with {}",
                     weakest == Joining::kByName
                         ? "by their launch's name"
                         : "only by beginning together, which two launches can do too",
                     origins.kinds_size() == 1 ? "one command" : "several commands");
}

std::string odd_ranks_text(const format::Origins& origins) {
  std::vector<const Kind*> kinds;
  for (const Kind& kind : origins.kinds()) {
    if (joining_of(kind) > Joining::kByMpi) kinds.push_back(&kind);
  }
  if (kinds.size() < 2) return {};
  const auto usual = std::ranges::max_element(kinds, {}, &Kind::ranks);
  // Where each of many ranks has a command of its own, those say nothing.
  if ((*usual)->ranks() == 1 && kinds.size() > 2) return {};
  kinds.erase(usual);
  std::vector<RankRange> odd;
  uint32_t count = 0;
  for (const Kind* kind : kinds) {
    append(odd, lowest_of(*kind));
    count += kind->ranks();
  }
  return fmt::format(
      "The arguments or the working folder of {}{} differ from those of the rest. If that is not "
      "meant, this trace mixes two launches, and each needs a LAGGARD_LAUNCH_NAME of its own.",
      ranks_text(merged(std::move(odd)), count), origins.more_kinds() ? " and others" : "");
}

nlohmann::ordered_json describe_origins(const format::Origins& origins) {
  using Json = nlohmann::ordered_json;
  constexpr std::array kNames = {"unknown", "mpi", "name", "time"};
  return {{"kinds", mapped(origins.kinds(),
                           [&](const Kind& of) -> Json {
                             return {{"joined_by", kNames[static_cast<size_t>(joining_of(of))]},
                                     {"command", joining_of(of) == Joining::kByMpi
                                                     ? Json()
                                                     : Json(fmt::format("{:08x}", of.command()))},
                                     {"count", of.ranks()},
                                     {"ranks", describe_ranks(lowest_of(of))}};
                           })},
          {"more_kinds", origins.more_kinds()}};
}

}  // namespace laggard::query
