#include "meter_table.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "timing_code.h"

namespace laggard::mpi {
namespace {

// A purpose must take its price within about this long, so that what is steadily small never does.
constexpr int64_t kEpochNs = 8'000'000'000;
// The first tenth of the meters cost nothing, so that a small program is named in full. Then the
// price grows evenly in ratio from the first to the last: a tenth of an epoch.
constexpr uint32_t kFreeShare = 10;
constexpr int64_t kFirstPriceNs = 200'000;
constexpr uint32_t kPriceDoublings = 12;

constexpr uint32_t kLongestSearch = 8;

}  // namespace

MeterTable::MeterTable(const OwnPathFile& file, uint32_t most_meters)
    : file_(file.contents()),
      own_file_(file),
      most_meters_(most_meters),
      epoch_shift_(static_cast<int>(
          std::bit_width(static_cast<uint64_t>(file.rate().to_ticks(kEpochNs) * 2 / 3)))),
      first_price_ticks_(file.rate().to_ticks(kFirstPriceNs)) {}

// When all nearby places are taken, the bid that has offered the least of late gives way.
LAGGARD_TIMES MeterTable::Bid& MeterTable::search(paths::Purpose purpose) {
  const auto worth = [](const Bid& bid) {
    return std::tuple(bid.meter != kNoMeter, bid.used, bid.epoch, bid.ticks);
  };
  const uint32_t start = hash_of(purpose);
  Bid* poorest = &bids_[home_of(purpose)];
  // No place is ever given up, so nothing lies elsewhere while its home is free.
  const uint32_t steps = poorest->used ? kLongestSearch : 0;
#pragma GCC unroll 1
  for (uint32_t step = 0; step < steps; ++step) {
    Bid& bid = bids_[(start + step) % std::size(bids_)];
    if (bid.used && bid.purpose == purpose) return bid;
    if (worth(bid) < worth(*poorest)) poorest = &bid;
  }
  changes_ += poorest->used ? 1 : 0;
  return *poorest = {.purpose = purpose, .used = true};
}

LAGGARD_TIMES int16_t MeterTable::shared_meter(paths::Activity activity) {
  activity = std::min(activity, paths::Activity::kCall);
  int16_t& meter = shared_meters_[static_cast<int>(activity)];
  if (meter == kNoMeter) meter = add_meter({.activity = activity});
  return meter;
}

LAGGARD_TIMES bool MeterTable::earns_meter(Bid& bid, int64_t ticks, int64_t now) const {
  const auto epoch = static_cast<uint32_t>(now >> epoch_shift_);
  bid.ticks = (bid.epoch == epoch ? bid.ticks : 0) + ticks;
  bid.epoch = epoch;
  // In a shared meter, undecided time would pass for waiting, and untimed polls for work.
  return bid.ticks >= price_ticks_ || bid.purpose.activity == paths::Activity::kUndecidedCall ||
         bid.purpose.has_untimed_polls();
}

LAGGARD_TIMES bool MeterTable::offer_for_detail(Bid& bid, int64_t ticks, int64_t now) {
  if (earns_meter(bid, ticks, now) && bid.ticks >= first_price_ticks_ && has_room())
    bid.meter = add_meter(bid.purpose);
  return bid.meter != kNoMeter;
}

// Samples name the work in a shared meter, but nothing would name a call there.
LAGGARD_TIMES int16_t MeterTable::award(paths::Purpose purpose) {
  warm_up_naming();
  ++changes_;
  if (has_room()) return add_meter(purpose);
  if (!purpose.is_call()) return kNoMeter;
  purpose.after = paths::kNoSite;
  for (uint32_t meter = first_reserved(); meter < used_; ++meter) {
    if (file_.meters[meter].purpose == purpose) return static_cast<int16_t>(meter);
  }
  return used_ + std::size(shared_meters_) < paths::kSignpost ? add_meter(purpose) : kNoMeter;
}

[[gnu::noinline]] LAGGARD_NAMES int16_t MeterTable::add_meter(paths::Purpose purpose) {
  const uint32_t meter = used_;
  file_.meters[meter].purpose = purpose;
  file_.meters[meter].shortest_ticks.store(INT64_MAX, std::memory_order_relaxed);

  const int region = own_file_.try_region(meter, purpose.is_call());
  if (region < 0) return kNoMeter;
  ++changes_;
  regions_[meter] = static_cast<int16_t>(region);
  file_.meters_used.store(++used_, std::memory_order_release);

  if (meter >= most_meters_ / kFreeShare) {
    price_ticks_ = first_price_ticks_
                   << (kPriceDoublings * std::min(meter, most_meters_ - 1) / most_meters_);
  }
  return static_cast<int16_t>(meter);
}

}  // namespace laggard::mpi
