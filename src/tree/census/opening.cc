#include "tree/census/opening.h"

#include <algorithm>

namespace laggard::tree {
namespace {

constexpr int64_t kMsNs = 1'000'000;

int64_t ns_of(const format::Ledger& ledger, int64_t ms) {
  constexpr int64_t kMostMs = INT64_MAX / kMsNs / 2;
  return (std::clamp(ledger.start_unix_ms(), -kMostMs, kMostMs) +
          std::clamp(ms, -kMostMs, kMostMs)) *
         kMsNs;
}

}  // namespace

void add_opening(wire::Census& census, int64_t first_ns, int64_t last_ns) {
  const bool is_first = !census.has_first_opened_ns();
  census.set_last_opened_ns(is_first ? last_ns : std::max(census.last_opened_ns(), last_ns));
  census.set_first_opened_ns(is_first ? first_ns : std::min(census.first_opened_ns(), first_ns));
}

void note_opening(const wire::Census& census, format::Ledger& ledger) {
  if (ledger.has_last_opened_ms() || !census.has_first_opened_ns() || ledger.start_unix_ms() == 0)
    return;
  ledger.set_first_opened_ms(census.first_opened_ns() / kMsNs - ledger.start_unix_ms());
  ledger.set_last_opened_ms(census.last_opened_ns() / kMsNs - ledger.start_unix_ms());
}

std::optional<wire::Opening> opening_of(const format::Ledger& ledger) {
  if (!ledger.has_last_opened_ms()) return std::nullopt;
  wire::Opening opening;
  opening.set_first_ns(ns_of(ledger, ledger.first_opened_ms()) - kMsNs);
  opening.set_last_ns(ns_of(ledger, ledger.last_opened_ms()) + kMsNs);
  return opening;
}

int64_t first_opened_ns(const wire::Census& census, const format::Ledger& ledger) {
  const std::optional<wire::Opening> opening = opening_of(ledger);
  return std::min(census.first_opened_ns(), opening ? opening->first_ns() : INT64_MAX);
}

int64_t start_of_run(const wire::Census& census, const format::Ledger& ledger) {
  if (ledger.start_clock_ns() == 0) return census.first_start_ns();
  const int64_t by_clock_ns = census.first_start_ns() - ledger.start_clock_ns();
  const int64_t by_calendar_ns = ledger.has_last_opened_ms()
                                     ? census.first_opened_ns() - first_opened_ns(census, ledger)
                                     : INT64_MAX;
  return census.first_start_ns() - std::clamp<int64_t>(by_clock_ns, 0, by_calendar_ns);
}

}  // namespace laggard::tree
