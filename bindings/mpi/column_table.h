// Decides which purposes get a column of their own. A program has thousands, and a ring has room
// for 256. Columns go to those that take the most time, not to those that come first: each one
// given raises the price of the next. The recording thread only.
#pragma once

#include <bit>

#include "hash.h"
#include "paths/layout.h"

namespace laggard::mpi {

class ColumnTable {
 public:
  static constexpr int16_t kNoColumn = -1;

  // The time of one purpose, until it has earned a column.
  struct Account {
    paths::Purpose purpose;
    int16_t column = kNoColumn;
    bool used = false;
    uint32_t epoch = 0;
    int64_t ticks = 0;
  };

  ColumnTable(paths::PathFile& file, const char* file_name, uint32_t most_columns);

  Account& account(paths::Purpose purpose) {
    Account& account = accounts_[hash(std::bit_cast<uint64_t>(purpose), kAccountBits)];
    return account.used && account.purpose == purpose ? account : search(purpose);
  }

  // The account's own column, or else the one that small purposes like it share.
  int16_t column_for(const Account& account) {
    return account.column != kNoColumn ? account.column : shared_column(account.purpose.activity);
  }
  int16_t shared_column(paths::Activity activity);

  // Counts a visit that ended `now`, and returns the column that its time belongs in.
  int16_t book(Account& account, int64_t ticks, int64_t now);

  // The recorder's number for a column.
  int region(int16_t column) const { return column == kNoColumn ? -1 : regions_[column]; }

 private:
  static constexpr int kAccountBits = 13;

  Account& search(paths::Purpose purpose);
  bool earns_column(Account& account, int64_t ticks, int64_t now) const;
  int16_t add_column(paths::Purpose purpose);

  paths::PathFile& file_;
  const char* file_name_;
  uint32_t most_columns_;
  int epoch_shift_;
  int64_t price_ticks_ = 0;
  int16_t shared_columns_[3] = {kNoColumn, kNoColumn, kNoColumn};
  int16_t regions_[kMaxRegions] = {};
  Account accounts_[1 << kAccountBits];
};

}  // namespace laggard::mpi
