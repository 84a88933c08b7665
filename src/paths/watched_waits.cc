// The part of a WatchedProcess that books the waiting which no meter has timed: that for another
// thread's call, and a spin's loss of its core.

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

constexpr double kLeastShareOfWaits = 0.1;

}  // namespace

void WatchedProcess::note_idleness() {
  double in_calls_ns = 0;
  for (const Use& use : profile_.uses()) in_calls_ns += use.is_call() ? use.ns : 0;
  if (const auto behind = threads_.read_counts(in_calls_ns)) note_wait_behind(*behind);
}

// As with a call, the wait lies under the program's own region, unless that is a wait itself.
void WatchedProcess::note_wait_behind(const ThreadWatch::Behind& behind) {
  collector_.note_behind(behind);
  const auto part_of = [&](size_t slot) {
    return static_cast<uint8_t>(
        std::min(std::round(Naming::kFullSlot * behind.ns[slot] / (behind.slots[slot].ns + 1)),
                 Naming::kFullSlot));
  };
  std::map<const Region*, std::vector<uint8_t>> parts_in;
  for (size_t slot = 0; slot < behind.slots.size(); ++slot) {
    const std::optional<uint16_t> region = behind.slots[slot].region;
    const Region* own = own_region({.within = static_cast<int16_t>(region.value_or(kNoRegion))});
    const bool is_work = own != nullptr ? own->kind == RegionKind::kWork : region || is_sampled();
    if (!is_work || part_of(slot) == 0) continue;
    parts_in[own].resize(behind.slots.size());
    parts_in[own][slot] = part_of(slot);
  }
  // No marks are left of the first slot. Its waiting is taken to lie in the regions that have had
  // much since, and all of it is in doubt.
  const double later_ns = std::accumulate(behind.ns.begin() + 1, behind.ns.end(), 0.0);
  const bool is_in_meters = parts_in.contains(nullptr) && parts_in[nullptr][0] > 0;
  for (auto& [own, parts] : parts_in) {
    double ns = 0;
    for (size_t slot = 1; slot < parts.size(); ++slot) ns += parts[slot] > 0 ? behind.ns[slot] : 0;
    if (own != nullptr && !is_in_meters && ns > kLeastShareOfWaits * later_ns)
      parts[0] = part_of(0);
  }
  for (const auto& [own, parts] : parts_in) {
    Name& wait = *names_.intern({wait_in(kOnOtherThreads, own)});
    names_.offer(wait, 1);
    uncertainty_.add_range(wait, behind.error_ns + (own != nullptr ? behind.ns[0] : 0));
    const Share share{names_.id_of(wait), static_cast<float>(parts[0] / Naming::kFullSlot)};
    history_.settle(
        {own != nullptr ? static_cast<uint16_t>(own - own_regions_->data()) : kAllMeters,
         behind.begin_ns, behind.end_ns, Naming::Earlier::Kind::kBehind,
         std::make_shared<Split>(1, share), behind.slots.back().ns,
         std::make_shared<std::vector<uint8_t>>(parts.begin() + 1, parts.end())});
    has_new_history_ = true;
  }
}

// Those pauses are named as the call around them is.
void WatchedProcess::note_lost_cores() {
  using Kind = Naming::Earlier::Kind;
  const uint64_t first = std::exchange(next_pause_, log_.count());
  has_lost_cores_ = false;
  if (!lost_cores_.is_watching()) return;
  std::bitset<kMaxMeters> calls;
  for (size_t meter = 0; meter < named_.size(); ++meter)
    calls[meter] = profile_.uses()[meter].is_call();
  for (const Pause& pause : lost_cores_.find(log_.pauses_from(first, calls))) {
    const int16_t within = profile_.uses()[pause.call_meter].purpose.within;
    if (!pause.work_meter && within == kNoRegion) continue;
    history_.settle({pause.work_meter.value_or(within), pause.begin_ns, pause.end_ns,
                     pause.work_meter ? Kind::kVisit : Kind::kBehind,
                     naming_.meters[pause.call_meter].split});
    has_lost_cores_ = has_new_history_ = true;
  }
}

}  // namespace laggard::paths
