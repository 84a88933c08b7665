#include "paths/names.h"

#include <algorithm>
#include <cmath>

namespace laggard::paths {
namespace {

// Each region costs bytes in every window, and one this small explains little.
constexpr double kSmallestShare = 0.005;
// Past this many regions, the share that it takes doubles with each so many more.
constexpr size_t kPlentyOfRegions = 64;
constexpr double kRegionsPerDoubling = 24;

}  // namespace

Names::Names()
    : regions_(std::make_shared<std::vector<Region>>()),
      other_work_(intern({{std::string(kOtherWork), RegionKind::kWork}})),
      other_waits_(intern({{std::string(kOtherWaits), RegionKind::kWait}})) {}

Name* Names::intern(Name name) {
  name.region.name.resize(std::min<size_t>(name.region.name.size(), kMaxRegionNameBytes));
  const std::pair key(name.region.name, name.region.kind);
  Name& known = names_.try_emplace(key, name).first->second;
  if (name.seen_ns > known.seen_ns) {
    known.callers = std::move(name.callers);
    known.seen_ns = name.seen_ns;
  }
  return &known;
}

const Name* Names::enclosing_region(const Name& name) const {
  if (name.made_by != nullptr) return name.made_by;
  for (const std::string& caller : name.callers) {
    const auto found = names_.find({caller, RegionKind::kWork});
    if (found != names_.end() && found->second.number && &found->second != &name)
      return &found->second;
  }
  return nullptr;
}

void Names::offer(Name& name, double share) {
  const size_t excess = std::max(admitted_.size(), kPlentyOfRegions) - kPlentyOfRegions;
  if (share >= kSmallestShare * std::exp2(static_cast<double>(excess) / kRegionsPerDoubling)) {
    admit(name);
  }
}

void Names::admit(Name& name) {
  if (name.number) return;
  if (name.made_by != nullptr) admit(*name.made_by);
  name.number = admitted_.size();
  admitted_.push_back(&name);
}

std::shared_ptr<const std::vector<Region>> Names::regions() {
  std::vector<Region> regions;
  for (const Name* name : admitted_) {
    Region& region = regions.emplace_back(name->region);
    if (const Name* parent = enclosing_region(*name)) region.parent = parent->region.name;
  }
  if (regions != *regions_) regions_ = std::make_shared<std::vector<Region>>(std::move(regions));
  return regions_;
}

uint16_t Names::number_of(const Name& name) {
  if (name.number) return *name.number;
  const Name* caller = name.region.kind == RegionKind::kWork ? enclosing_region(name) : nullptr;
  if (caller != nullptr) return caller->number.value_or(0);
  Name& rest = *other(name.region.kind);
  admit(rest);
  return rest.number.value_or(0);
}

}  // namespace laggard::paths
