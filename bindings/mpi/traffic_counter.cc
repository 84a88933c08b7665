#include "traffic_counter.h"

#include "timing_code.h"

namespace laggard::mpi {

using paths::CallSums;
using paths::TrafficBook;

LAGGARD_READS constinit std::atomic<bool> has_shared_handles = false;

// The table has four times the room of the list. The stride leads out of the sites' dense part.
[[gnu::noinline]] CallSums* TrafficCounter::search(paths::CallPlace place) {
  constexpr uint32_t kStride = 6151;
  constexpr uint32_t kLongestSearch = 32;
  for (uint32_t step = 0; step < kLongestSearch; ++step) {
    uint16_t& entry = sums_of_place_[(home_of(place) + step * kStride) % std::size(sums_of_place_)];
    if (CallSums& sums = book_.sums[entry % TrafficBook::kSums]; entry != 0) {
      if (sums.place == place) return &sums;
      continue;
    }
    const uint32_t used = book_.sums_used.load(kRelaxed);
    if (used >= TrafficBook::kSums) break;
    book_.sums[used].place = place;
    book_.sums_used.store(used + 1, std::memory_order_release);
    entry = kIsUsed | used;
    return &book_.sums[used];
  }
  return &book_.placeless[place.call];
}

void TrafficCounter::add_last_repeat(uint64_t subject, bool is_same_subject) {
  add_repeats(1);
  if (is_same_subject) return;
  const bool has_one = takes_one_request(static_cast<CallNumber>(sums_->place.call));
  add_partner(has_one ? partners_.of_request(subject) : Partner{});
}

LAGGARD_REPEATS void TrafficCounter::add_partner(Partner partner) {
  if (partner.kind == Partner::kNobody) return;
  if (partner.kind == Partner::kEveryone) return mark(CallSums::kMeetsEveryone);
  const auto number = static_cast<uint32_t>(sums_ - book_.sums);
  if (partner.kind == Partner::kUnknown || number >= TrafficBook::kSums ||
      has_shared_handles.load(kRelaxed))
    return mark(CallSums::kLacksPartners);

  Listed& listed = listed_[number % std::size(listed_)];
  if (std::exchange(listed.number, number) != number) listed.used = 0;
#pragma GCC unroll 1
  for (const Partner known : std::span(listed.partners, listed.used)) {
    if (known == partner) return;
  }
  if (!link(number, partner)) return mark(CallSums::kLacksPartners);
  if (listed.used < std::size(listed.partners)) listed.partners[listed.used++] = partner;
}

// The table has twice the room of the list, so a search ends.
[[gnu::noinline]] LAGGARD_TIMES bool TrafficCounter::link(uint32_t number, Partner partner) {
  const TrafficBook::Link link = {number, partner};
  uint32_t slot = hash(std::bit_cast<uint64_t>(link), kLinkBits);
  for (; links_[slot] != 0; slot = (slot + 1) % std::size(links_)) {
    if (book_.links[links_[slot] % TrafficBook::kLinks] == link) return true;
  }
  const uint32_t used = book_.links_used.load(kRelaxed);
  if (used >= TrafficBook::kLinks || sums_->partners >= TrafficBook::kMostPartners) return false;
  book_.links[used] = link;
  book_.links_used.store(used + 1, std::memory_order_release);
  links_[slot] = kIsUsed | used;
  ++sums_->partners;
  return true;
}

LAGGARD_REPEATS void TrafficCounter::add_partners_of(const Requests& requests) {
  if ((sums_->flags.load(kRelaxed) & CallSums::kLacksPartners) != 0) return;
  if (interface.world == 0 || has_shared_handles.load(kRelaxed))
    return mark(CallSums::kLacksPartners);
  // A short list may hold copies, and be another each time in the same place.
  constexpr int kLongestShortList = 32;
  if (requests.count > kLongestShortList && last_awaited_.sums == sums_ &&
      last_awaited_.first == requests.first && last_awaited_.count == requests.count)
    return;
  last_awaited_ = {sums_, requests.first, requests.count};
  for (int place = 0; place < requests.count; ++place)
    add_partner(partners_.of_request(requests[place]));
}

}  // namespace laggard::mpi
