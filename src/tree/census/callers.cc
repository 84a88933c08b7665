#include "tree/census/callers.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "format/manifest.h"
#include "format/record.h"

namespace laggard::tree {
namespace {

// Later parts stay in their functions.
constexpr int kMostParts = kMaxMeters;

// Null if there is no room.
format::Ledger::Part* part_named(const std::string& name, format::Ledger& ledger) {
  const auto digest = static_cast<uint32_t>(format::checksum(name));
  auto& parts = *ledger.mutable_parts();
  const auto found = std::ranges::find(parts, digest, &format::Ledger::Part::name);
  if (found != parts.end()) return &*found;
  if (parts.size() >= kMostParts) return nullptr;
  parts.Add()->set_name(digest);
  return &*parts.rbegin();
}

// Whether the part is a region of this block.
bool settle(wire::Census::Region& listed, format::Ledger& ledger) {
  format::Region& region = *listed.mutable_region();
  format::Ledger::Part* part = part_named(region.name(), ledger);
  if (part == nullptr) return false;
  if (nature_numbered(region.nature()) == Nature::kOfWantedCaller &&
      part->joined_ms() < kMostJoinedMs)
    part->set_is_region(true);
  if (!part->is_region()) {
    part->set_joined_ms(static_cast<uint32_t>(
        std::min<double>(part->joined_ms() + std::ceil(listed.most_ns() / 1e6), kMostJoinedMs)));
    return false;
  }
  region.clear_nature();
  region.set_sampling_error_ms(region.sampling_error_ms() + part->joined_ms());
  return true;
}

// Sums over the parts of one function.
struct Parts {
  double joined_ns = 0;
  uint32_t joined_error_ms = 0;
  uint32_t apart_error_ms = 0;
};

}  // namespace

void choose_callers(wire::Census& census, format::Ledger& ledger) {
  std::map<std::string, Parts> parts_of;
  for (wire::Census::Region& listed : std::exchange(*census.mutable_regions(), {})) {
    if (const Region region = format::from_message(listed.region()); region.is_of_caller()) {
      Parts& parts = parts_of[std::string(region.whole())];
      if (!settle(listed, ledger)) {
        parts.joined_ns += listed.most_ns();
        parts.joined_error_ms += region.sampling_error_ms();
        continue;
      }
      parts.apart_error_ms += region.sampling_error_ms();
    }
    *census.add_regions() = std::move(listed);
  }
  for (wire::Census::Region& listed : *census.mutable_regions()) {
    const Parts& parts = parts_of[listed.region().name()];
    listed.set_most_ns(listed.most_ns() + parts.joined_ns);
    // What is left of a function is its joined parts, and also its whole less the others.
    listed.mutable_region()->set_sampling_error_ms(
        listed.region().sampling_error_ms() +
        std::min(parts.joined_error_ms, parts.apart_error_ms));
  }
}

}  // namespace laggard::tree
