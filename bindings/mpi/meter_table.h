// Decides which purposes get a meter of their own. A program has thousands, and a ring has room
// for 256. Meters go to those that take the most time, not to those that come first: each one
// given raises the price of the next. When they run out, some are left for calls without their
// sites. The recording thread only.
#pragma once

#include <algorithm>
#include <bit>

#include "hash.h"
#include "path_file.h"
#include "recorder/library/warm_up.h"

namespace laggard::mpi {

class MeterTable {
 public:
  static constexpr int16_t kNoMeter = -1;

  // The time that one purpose offers for a meter, until it has earned one.
  struct Bid {
    paths::Purpose purpose;
    int16_t meter = kNoMeter;
    bool used = false;
    uint32_t epoch = 0;
    int64_t ticks = 0;
  };

  MeterTable(const OwnPathFile& file, uint32_t most_meters);

  Bid& bid_of(paths::Purpose purpose) {
    Bid& bid = bids_[home_of(purpose)];
    return bid.used && bid.purpose == purpose ? bid : search(purpose);
  }

  // The bid's own meter, or else the one that small purposes like it share.
  int16_t meter_for(const Bid& bid) {
    return bid.meter != kNoMeter ? bid.meter : shared_meter(bid.purpose.activity);
  }
  int16_t shared_meter(paths::Activity activity);

  // Both count time that ended `now`, and return the meter that it belongs in.
  int16_t add_time(Bid& bid, int64_t ticks, int64_t now) {
    const int16_t number = settle(bid, ticks, now);
    if (number == kNoMeter) return number;
    paths::Meter& meter = file_.meters[number];
    meter.ticks.store(meter.ticks.load(kRelaxed) + ticks, kRelaxed);
    return number;
  }
  int16_t count_visit(Bid& bid, int64_t ticks, int64_t now) {
    const int16_t number = settle(bid, ticks, now);
    if (number != kNoMeter) count_visit(number, ticks);
    return number;
  }
  void count_visit(int16_t number, int64_t ticks) { count_visit(file_.meters[number], ticks); }
  static void count_visit(paths::Meter& meter, int64_t ticks) {
    meter.ticks.store(meter.ticks.load(kRelaxed) + ticks, kRelaxed);
    meter.visits.store(meter.visits.load(kRelaxed) + 1, kRelaxed);
    meter.shortest_ticks.store(std::min(meter.shortest_ticks.load(kRelaxed), ticks), kRelaxed);
  }
  // Counts such time towards the bid's own meter alone.
  int16_t settle(Bid& bid, int64_t ticks, int64_t now) {
    if (bid.meter == kNoMeter && earns_meter(bid, ticks, now)) [[unlikely]]
      bid.meter = award(bid.purpose);
    return meter_for(bid);
  }

  // A short way to a bid that has no meter. It holds until changes() rises.
  using OpenBid = uint16_t;
  static constexpr OpenBid kNoBid = UINT16_MAX;
  uint32_t changes() const { return changes_; }
  OpenBid if_open(const Bid& bid) const { return bid.meter == kNoMeter ? &bid - bids_ : kNoBid; }
  // A bid that has offered less than this surely has no meter.
  int64_t least_price() const { return std::max(price_ticks_, first_price_ticks_); }
  void raise(OpenBid bid, int64_t ticks) {
    if (bid != kNoBid) bids_[bid].ticks += ticks;
  }

  // For a purpose whose time has a good name in another meter, so that its own is never free.
  // Returns whether it has one now.
  bool offer_for_detail(Bid& bid, int64_t ticks, int64_t now);

  // For a bid that has its meter. They do not count for the shortest.
  void count_repeats(Bid& bid, int64_t visits, int64_t ticks, int64_t now) {
    paths::Meter& meter = file_.meters[add_time(bid, ticks, now)];
    meter.visits.store(meter.visits.load(kRelaxed) + visits, kRelaxed);
  }

  [[gnu::always_inline]] void warm_up_near(uint16_t site) const {
    warm_up(&bids_[size_t{kBidsOfSite} * site], sizeof(Bid) * 2 * kBidsOfSite);
  }

  const OwnPathFile& own_file() const { return own_file_; }
  // The recorder's number for a meter.
  int region(int16_t meter) const { return meter == kNoMeter ? -1 : regions_[meter]; }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr int kBidBits = 13;
  // For the work before it, its own call, and the calls of all paths that are alike.
  static constexpr uint32_t kBidsOfSite = 3;
  static_assert(kBidsOfSite * paths::kMaxSites >= 1 << kBidBits);

  static uint32_t hash_of(paths::Purpose purpose) {
    return hash(std::bit_cast<uint64_t>(purpose), kBidBits);
  }
  // The program's work empties the caches between calls. The sites of one loop have numbers in a
  // row, so this puts their bids on few lines and one page.
  static uint32_t home_of(paths::Purpose purpose) {
    if (purpose.after == paths::kNoSite) return hash_of(purpose);
    const uint32_t place = !purpose.is_call() ? 0 : purpose.is_call_on_one_path() ? 1 : 2;
    return kBidsOfSite * purpose.after + place;
  }

  uint32_t first_reserved() const { return most_meters_ - std::size(shared_meters_); }
  bool has_room() const { return used_ < first_reserved(); }
  Bid& search(paths::Purpose purpose);
  bool earns_meter(Bid& bid, int64_t ticks, int64_t now) const;
  int16_t award(paths::Purpose purpose);
  int16_t add_meter(paths::Purpose purpose);

  paths::PathFile& file_;
  const OwnPathFile& own_file_;
  uint32_t most_meters_;
  uint32_t used_ = 0;
  uint32_t changes_ = 0;  // Meters that were given, and bids that gave way.
  int epoch_shift_;
  int64_t first_price_ticks_;
  int64_t price_ticks_ = 0;
  int16_t shared_meters_[3] = {kNoMeter, kNoMeter, kNoMeter};
  int16_t regions_[kMaxMeters] = {};
  Bid bids_[kBidsOfSite * paths::kMaxSites];
};

}  // namespace laggard::mpi
