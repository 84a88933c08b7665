#include "salvage/placing.h"

namespace laggard::salvage {

std::optional<format::Footing> choose_footing(const KeptRows& rows) {
  std::optional<format::Footing> known, of_first_host;
  std::string first_host;
  bool has_other_hosts = false;
  for (const auto& [rank, kept] : rows.processes()) {
    const segment::stored::Process& process = kept.stored();
    if (process.has_base_ns()) {
      const int64_t ahead_ns = process.end_ns() + process.base_ns() - process.end_unix_ns();
      segment::add_life(process, known ? known->ahead_ns() : ahead_ns, known);
    }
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
  for (const auto& [rank, kept] : rows.processes())
    rings.emplace_back(kept.segment, kept.place, footing);
  return rings;
}

}  // namespace laggard::salvage
