#include "query/earlier_samples.h"

#include <algorithm>

namespace laggard::query {

// Only the MPI library makes both kinds of name, where it times the work. Nothing tells the
// program's own regions from its functions then. Later releases mark one or the other.
SharedRegions with_earlier_samples_marked(SharedRegions regions) {
  const auto has = [&](auto is_such) { return std::ranges::any_of(regions, is_such); };
  if (!has([](const Region& of) { return of.name == kOtherWork; }) ||
      !has([](const Region& of) { return of.name.starts_with("MPI_"); }) ||
      has([](const Region& of) { return of.is_sampled() || of.at_top; }))
    return regions;
  std::vector<Region> marked(regions.begin(), regions.end());
  for (Region& region : marked) {
    if (region.kind == RegionKind::kWork) region.sampling_error_ns = kUnstatedErrorNs;
  }
  return marked;
}

}  // namespace laggard::query
