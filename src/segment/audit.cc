#include "segment/audit.h"

#include <algorithm>
#include <cstring>

#include "model/invariant.h"
#include "model/limits.h"

namespace laggard::segment {
namespace {

struct Account {
  uint64_t whole_rows = 0;
  int64_t wall_ns = 0;
  uint64_t values = 0;
  bool passes_limit = false;  // So `values` is too low.
};

Account account_of(Ring& ring, uint64_t first, uint64_t end) {
  Account account;
  for (std::string rows; first < end; first += kBlockSteps, rows.clear()) {
    ring.read(first, std::min(first + kBlockSteps, end), rows);
    RowHeader row{};
    for (size_t at = 0; at < rows.size(); at += row.row_bytes()) {
      std::memcpy(&row, &rows[at], sizeof row);
      if (row.lack != Lack::kNone) continue;
      ++account.whole_rows;
      account.wall_ns += row.wall_ns;
      for (size_t region = 0; region < row.regions; ++region) {
        uint64_t value = 0;
        std::memcpy(&value, &rows[at + sizeof row + region * row.value_bytes], row.value_bytes);
        account.values += value;
        account.passes_limit |= value > uint64_t{kMaxStepNs};
      }
    }
  }
  return account;
}

uint64_t total_of(const std::vector<int64_t>& values) {
  uint64_t total = 0;
  for (const int64_t value : values) total += static_cast<uint64_t>(value);
  return total;
}

}  // namespace

bool audit(SegmentRing& sealed, Ring& live, const Schedule& schedule) {
  const uint64_t end = live.status().steps, first = live.released();
  if (first >= end) return true;
  sealed.follow(schedule, 0);
  sealed.release(first);
  const RingStatus status = sealed.status();
  if (!LAGGARD_EXPECT(status.steps == end) || !status.ending) return false;
  const uint64_t rest_of_life = total_of(sealed.rest_of_life());
  const Account kept = account_of(sealed, first, end), own = account_of(live, first, end);
  const bool has_gaps = kept.whole_rows < end - first || kept.passes_limit;
  return LAGGARD_EXPECT(kept.whole_rows == own.whole_rows && kept.wall_ns == own.wall_ns) &&
         LAGGARD_EXPECT(has_gaps || kept.values + total_of(status.ending->tail_ns) == rest_of_life);
}

}  // namespace laggard::segment
