#include "recorder/partner_reader.h"

#include <algorithm>
#include <map>
#include <set>

#include "format/traffic.pb.h"
#include "model/packed_regions.h"

namespace laggard {
namespace {

using Statement = PartnerLog::Statement;
constexpr uint64_t kPageBytes = PartnerLog::kPageBytes;

uint64_t next_page(uint64_t position) { return (position / kPageBytes + 1) * kPageBytes; }

}  // namespace

void PartnerReader::read_new() {
  const uint64_t word = stamp();
  const uint64_t end = word & kStepBits;
  PartnerLog* const log = PartnerLog::of(ring_, shape_);
  if (log == nullptr || seal_steps(end) != word) return;
  if (end > position_ + sizeof log->pages) position_ = next_page(end - sizeof log->pages);
  while (position_ < end) {
    const size_t left = next_page(position_) - position_;
    Statement head{};
    std::memcpy(&head, log->at(position_), std::min(sizeof head, left));
    const std::string copy(log->at(position_), std::min(head.bytes(), left));
    std::memcpy(&head, copy.data(), std::min(sizeof head, copy.size()));
    if (head.bytes() != copy.size() ||
        head.checksum != seal_of(copy.data(), copy.size(), position_)) {
      position_ = std::min(next_page(position_), end);
      continue;
    }
    Stated& stated = stated_.emplace_back(Stated{head, std::vector<uint32_t>(head.ranks())});
    std::copy_n(copy.data() + sizeof head, head.ranks() * sizeof(uint32_t),
                reinterpret_cast<char*>(stated.ranks.data()));
    position_ += head.bytes();
  }
}

// The trace has the later one by then, if it had room.
void PartnerReader::forget_replaced() {
  const uint64_t released = ring_->released;
  std::map<uint32_t, uint32_t> serials;  // Of the latest before the unsaved steps, by region.
  for (const Stated& stated : stated_) {
    if (stated.head.step < released) serials[stated.head.region] = stated.head.serial;
  }
  std::erase_if(stated_, [&](const Stated& stated) {
    return stated.head.serial < serials[stated.head.region];
  });
}

std::string PartnerReader::traffic(std::string_view regions, const Schedule& schedule,
                                   uint64_t steps, bool has_ended) {
  if (stamp() == 0) return {};
  read_new();
  forget_replaced();
  const std::vector<Region> named = unpack_regions(regions);
  format::OwnTraffic traffic;
  traffic.set_is_final(has_ended);
  std::map<uint32_t, format::OwnTraffic::Site*> sites;
  for (const auto& [head, ranks] : stated_) {
    // One that came after the last step holds in none.
    if (head.region >= named.size() || (has_ended && head.step >= steps && head.serial > 0))
      continue;
    format::Partners partners;
    partners.set_everyone(head.count == Statement::kEveryone);
    for (const uint32_t rank : std::set(ranks.begin(), ranks.end())) {
      if (rank != shape_.rank) partners.add_offsets(static_cast<int32_t>(rank - shape_.rank));
    }
    format::OwnTraffic::Site*& site = sites[head.region];
    if (site == nullptr) site = traffic.add_sites();
    site->set_name(named[head.region].name);
    site->set_is_region(true);
    site->set_is_stated(true);
    site->set_calls(head.serial + uint64_t{1});
    *site->mutable_partners() = partners;
    if (schedule.by_clock()) continue;  // Nothing says in which tick it was made.
    format::OwnTraffic::Statement& statement = *traffic.add_statements();
    statement.set_region(site->name());
    statement.set_step(head.step < schedule.begin.own_steps ? 0
                                                            : schedule.steps_at({head.step, 0}));
    statement.set_serial(head.serial);
    *statement.mutable_partners() = std::move(partners);
  }
  return traffic.SerializeAsString();
}

}  // namespace laggard
