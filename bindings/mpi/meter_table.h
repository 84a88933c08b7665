// Decides which purposes get a meter of their own. A program has thousands, and a ring has room
// for 256. Meters go to those that take the most time, not to those that come first: each one
// given raises the price of the next. The recording thread only.
#pragma once

#include <bit>

#include "hash.h"
#include "paths/layout.h"

namespace laggard::mpi {

class MeterTable {
 public:
  static constexpr int16_t kNoMeter = -1;

  // The time of one purpose, until it has earned a meter.
  struct Account {
    paths::Purpose purpose;
    int16_t meter = kNoMeter;
    bool used = false;
    uint32_t epoch = 0;
    int64_t ticks = 0;
  };

  MeterTable(paths::PathFile& file, const char* file_name, uint32_t most_meters);

  Account& account(paths::Purpose purpose) {
    Account& account = accounts_[hash(std::bit_cast<uint64_t>(purpose), kAccountBits)];
    return account.used && account.purpose == purpose ? account : search(purpose);
  }

  // The account's own meter, or else the one that small purposes like it share.
  int16_t meter_for(const Account& account) {
    return account.meter != kNoMeter ? account.meter : shared_meter(account.purpose.activity);
  }
  int16_t shared_meter(paths::Activity activity);

  // Counts a visit that ended `now`, and returns the meter that its time belongs in.
  int16_t book(Account& account, int64_t ticks, int64_t now);

  // The recorder's number for a meter.
  int region(int16_t meter) const { return meter == kNoMeter ? -1 : regions_[meter]; }

 private:
  static constexpr int kAccountBits = 13;

  Account& search(paths::Purpose purpose);
  bool earns_meter(Account& account, int64_t ticks, int64_t now) const;
  int16_t add_meter(paths::Purpose purpose);

  paths::PathFile& file_;
  const char* file_name_;
  uint32_t most_meters_;
  int epoch_shift_;
  int64_t price_ticks_ = 0;
  int16_t shared_meters_[3] = {kNoMeter, kNoMeter, kNoMeter};
  int16_t regions_[kMaxRegions] = {};
  Account accounts_[1 << kAccountBits];
};

}  // namespace laggard::mpi
