#include "query/time_unit.h"

#include <numeric>
#include <set>

#include "model/error.h"
#include "model/time_unit.h"
#include "query/block_reader.h"

namespace laggard::query {
namespace {

// Fewer different values might share a divisor by chance.
constexpr size_t kLeastValues = 12;
// The last block may be a short one.
constexpr size_t kMostBlocks = 2;

uint32_t unit_of(const Tallies& tallies, size_t region) {
  std::set<int64_t> values;
  for (size_t plane = 0; plane < tallies.planes(); ++plane) {
    for (const RankValue& entry : tallies.at(plane, region).slowest()) values.insert(entry.ns);
  }
  const int64_t divisor =
      std::accumulate(values.begin(), values.end(), int64_t{0}, std::gcd<int64_t, int64_t>);
  uint32_t found_ns = 1;
  for (const uint32_t unit_ns : kUnitsNs) {
    if (values.size() >= kLeastValues && divisor % unit_ns == 0) found_ns = unit_ns;
  }
  return found_ns;
}

}  // namespace

uint32_t time_unit_ns(const Trace& trace) {
  uint32_t found_ns = 1;
  for (size_t block = trace.block_count(), tried = 0; block-- > 0 && tried++ < kMostBlocks;) {
    try {
      const Summary summary = read_summary(trace, block);
      for (size_t region = 0; region < summary.finest().regions(); ++region)
        found_ns = std::max(found_ns, unit_of(summary.finest(), region));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): `verify` names a damaged summary.
    }
  }
  return found_ns;
}

}  // namespace laggard::query
