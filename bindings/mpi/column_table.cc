#include "column_table.h"

#include <algorithm>
#include <charconv>
#include <iterator>
#include <tuple>

#include "laggard/tool.h"

namespace laggard::mpi {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// A purpose must take its price within about this long, so that what is steadily small never does.
constexpr double kEpochNs = 8e9;
// The first tenth of the columns cost nothing, so that a small program is named in full. Then the
// price grows evenly in ratio from the first to the last: a tenth of an epoch.
constexpr uint32_t kFreeShare = 10;
constexpr double kFirstPriceNs = 200e3;
constexpr uint32_t kPriceDoublings = 12;

constexpr uint32_t kLongestSearch = 8;

}  // namespace

ColumnTable::ColumnTable(paths::PathFile& file, const char* file_name, uint32_t most_columns)
    : file_(file),
      file_name_(file_name),
      most_columns_(most_columns),
      epoch_shift_(static_cast<int>(
          std::bit_width(static_cast<uint64_t>(kEpochNs / file.ns_per_tick * 2 / 3)))) {}

// When all nearby places are taken, the account that has earned the least of late gives way.
ColumnTable::Account& ColumnTable::search(paths::Purpose purpose) {
  const auto worth = [](const Account& account) {
    return std::tuple(account.column != kNoColumn, account.used, account.epoch, account.ticks);
  };
  const uint32_t start = hash(std::bit_cast<uint64_t>(purpose), kAccountBits);
  Account* poorest = &accounts_[start];
  for (uint32_t step = 0; step < kLongestSearch; ++step) {
    Account& account = accounts_[(start + step) % std::size(accounts_)];
    if (account.used && account.purpose == purpose) return account;
    if (worth(account) < worth(*poorest)) poorest = &account;
  }
  return *poorest = {.purpose = purpose, .used = true};
}

int16_t ColumnTable::shared_column(paths::Activity activity) {
  int16_t& column = shared_columns_[static_cast<int>(activity)];
  if (column == kNoColumn) column = add_column({.activity = activity});
  return column;
}

int16_t ColumnTable::book(Account& account, int64_t ticks, int64_t now) {
  if (account.column == kNoColumn && earns_column(account, ticks, now)) [[unlikely]] {
    account.column = add_column(account.purpose);
  }
  const int16_t number = column_for(account);
  if (number == kNoColumn) return number;
  paths::Column& column = file_.columns[number];
  column.ticks.store(column.ticks.load(kRelaxed) + ticks, kRelaxed);
  column.visits.store(column.visits.load(kRelaxed) + 1, kRelaxed);
  column.shortest_ticks.store(std::min(column.shortest_ticks.load(kRelaxed), ticks), kRelaxed);
  return number;
}

bool ColumnTable::earns_column(Account& account, int64_t ticks, int64_t now) const {
  const auto epoch = static_cast<uint32_t>(now >> epoch_shift_);
  account.ticks = (account.epoch == epoch ? account.ticks : 0) + ticks;
  account.epoch = epoch;
  return account.ticks >= price_ticks_ &&
         file_.columns_used.load(kRelaxed) + std::size(shared_columns_) < most_columns_;
}

int16_t ColumnTable::add_column(paths::Purpose purpose) {
  const uint32_t column = file_.columns_used.load(kRelaxed);
  file_.columns[column].purpose = purpose;
  file_.columns[column].shortest_ticks.store(INT64_MAX, kRelaxed);

  char name[paths::kPathFileNameBytes + sizeof "?255"] = {paths::kColumnMark};
  std::to_chars(std::copy_n(file_name_, paths::kPathFileNameBytes, name + 1), std::end(name),
                column);
  const bool is_call = purpose.activity == paths::Activity::kCall;
  const int region = laggard_try_region(name, is_call ? LAGGARD_WAIT : LAGGARD_WORK);
  if (region < 0) return kNoColumn;
  regions_[column] = static_cast<int16_t>(region);
  file_.columns_used.store(column + 1, std::memory_order_release);

  if (column >= most_columns_ / kFreeShare) {
    price_ticks_ = static_cast<int64_t>(kFirstPriceNs / file_.ns_per_tick)
                   << (kPriceDoublings * column / most_columns_);
  }
  return static_cast<int16_t>(column);
}

}  // namespace laggard::mpi
