#include "salvage/placing.h"

#include <algorithm>
#include <map>
#include <vector>

namespace laggard::salvage {
namespace {

// The run's clock less a right calendar. That is taken to be the median of the hosts that learnt
// the clock, or of two in the middle the one nearer to the calendar that started it.
int64_t usual_ahead_ns(const KeptRows& rows) {
  std::map<std::string, int64_t> by_host;
  for (const auto& [rank, kept] : rows.processes()) {
    const segment::stored::Process& process = kept.stored();
    if (!process.has_base_ns() || kept.is_heard()) continue;
    by_host.try_emplace(kept.segment->origin().host(),
                        process.end_ns() + process.base_ns() - process.end_unix_ns());
  }
  if (by_host.empty()) return kRunClockOriginNs;
  std::vector<int64_t> ns;
  ns.reserve(by_host.size());
  for (const auto& [host, ahead_ns] : by_host) ns.push_back(ahead_ns);
  std::ranges::sort(ns);
  return std::ranges::min(ns[(ns.size() - 1) / 2], ns[ns.size() / 2], {},
                          [](int64_t ahead_ns) { return std::abs(ahead_ns - kRunClockOriginNs); });
}

}  // namespace

std::optional<format::Footing> choose_footing(const KeptRows& rows) {
  std::optional<format::Footing> known, of_first_host;
  const int64_t ahead_ns = usual_ahead_ns(rows);
  std::string first_host;
  bool has_other_hosts = false;
  for (const auto& [rank, kept] : rows.processes()) {
    const segment::stored::Process& process = kept.stored();
    if (kept.is_heard()) continue;
    if (process.has_base_ns()) segment::add_life(process, ahead_ns, known);
    if (!segment::awaits_run_clock(process)) continue;
    const std::string& host = kept.segment->origin().host();
    if (!of_first_host) first_host = host;
    has_other_hosts |= host != first_host;
    if (host == first_host) segment::add_life(process, kRunClockOriginNs, of_first_host);
  }
  if (!of_first_host || (!known && !has_other_hosts)) return std::nullopt;
  return known ? known : of_first_host;
}

std::deque<segment::SegmentRing> open_rings(const KeptRows& rows, const format::Footing& footing) {
  std::deque<segment::SegmentRing> rings;
  for (const auto& [rank, kept] : rows.processes()) {
    if (!kept.is_heard()) rings.emplace_back(kept.segment, kept.place, footing);
  }
  return rings;
}

}  // namespace laggard::salvage
