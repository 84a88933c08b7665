#include "format/origins.h"

#include <algorithm>

namespace laggard::format {
namespace {

// Each rank may have arguments of its own, and the list must not grow with the run.
constexpr int kMostKinds = 8;
constexpr int kMostRanges = 8;

Origins::Kind* find_or_add(Origins& origins, uint32_t joining, uint32_t command) {
  auto& kinds = *origins.mutable_kinds();
  const auto found = std::ranges::find_if(kinds, [&](const Origins::Kind& of) {
    return of.joining() == joining && of.command() == command;
  });
  if (found != kinds.end()) return &*found;
  if (kinds.size() == kMostKinds) {
    origins.set_more_kinds(true);
    return nullptr;
  }
  Origins::Kind* added = kinds.Add();
  added->set_joining(joining);
  added->set_command(command);
  return added;
}

void add_range(Origins::Kind& kind, uint32_t first, uint32_t count) {
  auto& lowest = *kind.mutable_lowest();
  if (!lowest.empty() && lowest.rbegin()->first() + lowest.rbegin()->count() == first) {
    lowest.rbegin()->set_count(lowest.rbegin()->count() + count);
  } else if (lowest.size() < kMostRanges) {
    RankRange& range = *lowest.Add();
    range.set_first(first);
    range.set_count(count);
  }
}

}  // namespace

void add_origin(Origins& origins, Origin origin, uint32_t rank) {
  if (origin.joining == Joining::kUnknown) return;
  if (Origins::Kind* kind =
          find_or_add(origins, static_cast<uint32_t>(origin.joining), origin.command)) {
    kind->set_ranks(kind->ranks() + 1);
    add_range(*kind, rank, 1);
  }
}

void join_origins(Origins& origins, const Origins& higher) {
  if (higher.more_kinds()) origins.set_more_kinds(true);
  for (const Origins::Kind& more : higher.kinds()) {
    Origins::Kind* kind = find_or_add(origins, more.joining(), more.command());
    if (kind == nullptr) continue;
    kind->set_ranks(kind->ranks() + more.ranks());
    for (const RankRange& range : more.lowest()) add_range(*kind, range.first(), range.count());
  }
}

}  // namespace laggard::format
