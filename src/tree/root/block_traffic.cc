#include "tree/root/block_traffic.h"

#include <algorithm>
#include <map>

#include "format/budget.h"
#include "format/record.h"
#include "format/traffic.pb.h"
#include "model/limits.h"

namespace laggard::tree {
namespace {

// What all of it may add to a trace of few ranks, and to one of many.
constexpr double kShareOfSmallTrace = 0.1;
constexpr double kShareOfLargeTrace = 0.05;
constexpr uint32_t kManyRanks = 1024;
// A later table replaces that of a running rank, so those take only this part of the share.
constexpr double kPartForRunning = 0.25;
// Changes of partners leave the rest of it to the ranks' last tables.
constexpr double kPartForChanges = 0.75;
// A tenth of a trace of a few kilobytes would not hold the sites' names. So the first records in
// which ranks end may each take so much, until they have taken the second figure.
constexpr uint64_t kLeastRoom = 1024;
constexpr uint64_t kLeastRoomOfAll = 8 * kLeastRoom;
// The fields' numbers and lengths, and the ledger's sum.
constexpr uint64_t kFramingBytes = 16;

uint64_t left_of(double limit, uint64_t used) {
  return std::max(static_cast<uint64_t>(limit), used) - used;
}

// Adds the finest grade at which all tables of that kind fit together.
void add_calls(const format::TrafficOffers& offers, bool are_final, uint64_t room,
               format::Traffic& traffic) {
  for (int grade = 0;; ++grade) {
    format::Traffic fuller = traffic;
    for (const format::TrafficOffers::Calls& offer : offers.calls()) {
      if (grade >= offer.grades_size()) return;
      if (offer.grades(grade).is_final() == are_final) *fuller.add_calls() = offer.grades(grade);
    }
    if (fuller.calls_size() == traffic.calls_size()) return;
    if (fuller.ByteSizeLong() + kFramingBytes > room) continue;
    traffic = std::move(fuller);
    return;
  }
}

// All changes of one wait or none, and first those of the wait that is longest for some rank.
void add_statements(const format::TrafficOffers& offers, const wire::Census& census, uint64_t room,
                    format::Traffic& traffic) {
  std::map<std::string_view, format::Traffic> by_region;
  for (const format::PackedStatements& packed : offers.statements())
    *by_region[packed.region()].add_statements() = packed;
  std::multimap<double, const format::Traffic*, std::greater<>> by_length;
  for (const wire::Census::Region& listed : census.regions()) {
    if (const auto found = by_region.find(listed.region().name()); found != by_region.end())
      by_length.emplace(listed.most_ns(), &found->second);
  }
  for (const auto& [ns, more] : by_length) {
    if (traffic.ByteSizeLong() + more->ByteSizeLong() + kFramingBytes <= room)
      traffic.MergeFrom(*more);
  }
}

}  // namespace

void note_traffic(const format::Header& header, const wire::Census& census,
                  const format::Ledger& before, uint64_t body_bytes, bool is_last,
                  format::Manifest& manifest) {
  format::TrafficOffers offers;
  if (census.traffic().empty() || !offers.ParseFromString(census.traffic())) return;
  // What a block leaves unspent is detail for the next.
  if (!is_last && manifest.block().full_detail_bytes() != 0) return;
  const uint64_t record_bytes = sizeof(format::RecordHeader) + manifest.ByteSizeLong() + body_bytes;
  const format::BlockRoom room =
      format::room_for(header, manifest.has_end() ? before : manifest.ledger(), is_last);
  const uint64_t spare =
      left_of(static_cast<double>(std::min<uint64_t>(room.paced_bytes, kMaxBlockBytes)),
              record_bytes) /
      (is_last ? 1 : 2);

  const uint64_t taken = before.traffic_bytes();
  const double share = (header.ranks() < kManyRanks ? kShareOfSmallTrace : kShareOfLargeTrace) *
                       static_cast<double>(before.bytes_before() + record_bytes - taken);
  const uint64_t for_last =
      std::min(spare, std::max(left_of(share, taken), taken < kLeastRoomOfAll ? kLeastRoom : 0));
  format::Traffic traffic;
  add_calls(offers, /*are_final=*/true, for_last, traffic);
  const double for_changes = std::max<double>(kPartForChanges * share, kLeastRoom);
  add_statements(offers, census, std::min(spare, left_of(for_changes, taken)), traffic);
  add_calls(
      offers, /*are_final=*/false,
      manifest.has_end() ? for_last : std::min(spare, left_of(kPartForRunning * share, taken)),
      traffic);
  if (traffic.ByteSizeLong() == 0) return;
  manifest.set_traffic(traffic.SerializeAsString());
  if (!manifest.has_end())
    manifest.mutable_ledger()->set_traffic_bytes(taken + traffic.ByteSizeLong());
}

}  // namespace laggard::tree
