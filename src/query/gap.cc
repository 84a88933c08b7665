#include "query/gap.h"

#include <algorithm>
#include <map>

#include "model/error.h"

namespace laggard::query {
namespace {

constexpr size_t kMostMissingRanges = 16;

struct GapWords {
  std::string_view reason;
  std::string_view explanation;
};

GapWords words_for(const Gap& gap) {
  if (gap.damaged) return {"damaged", "this copy of the trace is damaged"};
  static const std::map<format::Gap::Cause, GapWords> kWords = {
      {format::Gap::RING_FULL, {"ring_full", "a recorder's ring was full"}},
      {format::Gap::PROCESS_DIED, {"process_died", "a process died"}},
      {format::Gap::PROCESS_ENDED, {"process_ended", "a process ended, status unknown"}},
      {format::Gap::NO_RING,
       {"no_ring", "a process could not make its ring, as when its host's shared memory is full"}},
      {format::Gap::HOST_LOST, {"host_lost", "a host was lost with rows that it had not sent"}},
      {format::Gap::MISSING, {"missing", "rows did not arrive in time"}},
      {format::Gap::BUDGET, {"budget", "the budget had no room"}},
      {format::Gap::TOO_MANY_REGIONS, {"too_many_regions", "the processes named too many regions"}},
      {format::Gap::NOT_IN_INPUT, {"not_in_input", "the replayed file has no values there"}},
      {format::Gap::OUT_OF_REACH,
       {"out_of_reach", "only stores that were then lost or out of reach had taken them"}},
      {format::Gap::CLOCKS_APART,
       {"clocks_apart", "a host's calendar was wrong, and its agent came too late to correct it"}},
      {format::Gap::OVER_LIMIT,
       {"over_limit", "a count or an added time passed 2^47 - 1, so count in larger units"}},
      {format::Gap::UNCODABLE, {"uncodable", "the encoder failed on it"}},
      // Programs that read release 1.0's reasons know this one, and the row did never arrive.
      {format::Gap::RING_DAMAGED, {"missing", "a recorder's ring was overwritten or unreadable"}},
      {format::Gap::RING_VERSION,
       {"ring_version", "a process has another release's recorder, and must be linked again"}}};
  const auto found = kWords.find(gap.cause);
  return found != kWords.end() ? found->second : GapWords{"unknown", "the cause is unknown"};
}

}  // namespace

std::string_view Gap::reason() const { return words_for(*this).reason; }

std::string_view Gap::explanation() const { return words_for(*this).explanation; }

Gap read_gap(const format::Gap& message, uint32_t ranks) {
  Gap gap;
  if (format::Gap::Cause_IsValid(message.cause())) gap.cause = message.cause();
  for (const format::RankRange& range : message.missing()) {
    if (range.count() == 0 || uint64_t{range.first()} + range.count() > ranks) {
      throw Error("the manifest of the gap at step {} is invalid", message.first_step());
    }
    gap.missing.push_back({range.first(), range.count()});
  }
  gap.more_missing = message.more_missing();
  return gap;
}

void add_missing(Gap& gap, const Gap& earlier, uint32_t ranks) {
  gap.missing.insert(gap.missing.end(), earlier.missing.begin(), earlier.missing.end());
  gap.missing = merged(std::move(gap.missing));
  gap.more_missing |= earlier.more_missing || gap.missing.size() > kMostMissingRanges;
  gap.missing.resize(std::min(gap.missing.size(), kMostMissingRanges));
  if (count_of(gap.missing) == ranks) gap.more_missing = false;
}

}  // namespace laggard::query
