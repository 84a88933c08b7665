#include "recorder/library/partner_log.h"

#include <cerrno>

#include "laggard/laggard.h"
#include "recorder/library/ring_room.h"

namespace laggard {
namespace {

using Statement = PartnerLog::Statement;

// Whether the wait's last statement says the same, as it does if a program states in every step.
bool is_repeated(PartnerLog& log, const PartnerLog::Latest& latest, uint64_t end,
                 const Statement& next, const int* ranks) {
  if (latest.statements == 0 || end - latest.position > sizeof log.pages - PartnerLog::kPageBytes ||
      latest.position % PartnerLog::kPageBytes + next.bytes() > PartnerLog::kPageBytes)
    return false;
  Statement last{};
  std::memcpy(&last, log.at(latest.position), sizeof last);
  return last.count == next.count &&
         (next.ranks() == 0 || std::memcmp(log.at(latest.position) + sizeof last, ranks,
                                           next.ranks() * sizeof(int)) == 0);
}

bool take_page(void* page) {
  const int reason = errno;
  const bool has_it = take_memory(static_cast<char*>(page), PartnerLog::kPageBytes);
  errno = reason;
  return has_it;
}

}  // namespace

int state_partners(RingHeader* ring, uint32_t region, const int* ranks, int count) {
  if (count > PartnerLog::kMostNeighbours) return LAGGARD_FULL;
  const auto is_rank = [&](int rank) { return static_cast<uint32_t>(rank) < ring->shape.ranks; };
  if (count != LAGGARD_EVERYONE &&
      (count < 0 || (count > 0 && ranks == nullptr) || !std::all_of(ranks, ranks + count, is_rank)))
    return LAGGARD_INVALID;

  PartnerLog* const log = PartnerLog::of(ring, ring->shape);
  uint64_t position = ring->partners_end.load(std::memory_order_relaxed) & kStepBits;
  if (log == nullptr || (position == 0 && !take_page(log->latest))) return LAGGARD_FULL;
  auto* const latest = std::ranges::find_if(log->latest, [&](const PartnerLog::Latest& of) {
    return of.statements == 0 || of.region == region;
  });
  if (latest == std::end(log->latest)) return LAGGARD_FULL;
  Statement next = {.checksum = 0,
                    .serial = latest->statements,
                    .step = ring->steps.load(std::memory_order_relaxed) & kStepBits,
                    .region = region,
                    .count = count < 0 ? Statement::kEveryone : static_cast<uint32_t>(count)};
  if (is_repeated(*log, *latest, position, next, ranks)) return LAGGARD_OK;

  const size_t left = PartnerLog::kPageBytes - position % PartnerLog::kPageBytes;
  if (next.bytes() > left) position += left;
  char* const place = log->at(position);
  if (position % PartnerLog::kPageBytes == 0 && position < sizeof log->pages && !take_page(place))
    return LAGGARD_FULL;
  std::memset(place, 0, next.bytes());
  std::memcpy(place, &next, sizeof next);
  if (count > 0) std::memcpy(place + sizeof next, ranks, count * sizeof(int));
  next.checksum = seal_of(place, next.bytes(), position);
  std::memcpy(place, &next.checksum, sizeof next.checksum);
  *latest = {region, next.serial + 1, position};
  ring->partners_end.store(seal_steps(position + next.bytes()), std::memory_order_release);
  return LAGGARD_OK;
}

}  // namespace laggard
