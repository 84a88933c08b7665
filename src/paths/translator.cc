#include "paths/translator.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <numeric>
#include <utility>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

Region other(RegionKind kind) {
  return {std::string(kind == RegionKind::kWork ? kOtherWork : kOtherWaits), kind};
}

// The largest share takes what rounding leaves.
void share_out(int64_t ns, std::span<const Share> split, std::span<int64_t> named) {
  int64_t left_ns = ns;
  for (const Share& share : split.subspan(1)) {
    const auto part_ns = static_cast<int64_t>(static_cast<double>(ns) * share.part);
    named[share.region] += part_ns;
    left_ns -= part_ns;
  }
  named[split.front().region] += left_ns;
}

}  // namespace

std::optional<MeterName> meter_named(const Region& region) {
  const std::string& name = region.name;
  if (name.size() <= 1 + kPathFileNameBytes || name[0] != kMeterMark) return {};
  MeterName meter{name.substr(1, kPathFileNameBytes), 0};
  std::from_chars(&name[1 + kPathFileNameBytes], name.data() + name.size(), meter.meter);
  return meter;
}

Translator::Translator(std::vector<Region> regions) : regions_(std::move(regions)) {
  for (size_t place = 0; place < regions_.size(); ++place) {
    places_.emplace(std::pair(regions_[place].name, regions_[place].kind), place);
  }
}

// The last two places are kept for all the rest.
uint16_t Translator::place(const Region& region) {
  const std::pair key(region.name, region.kind);
  if (const auto known = places_.find(key); known != places_.end()) {
    has_changed_ |= std::exchange(regions_[known->second], region) != region;
    return known->second;
  }
  if (regions_.size() >= kMaxProcessRegions - 2 && region != other(region.kind)) {
    return place(other(region.kind));
  }
  regions_.push_back(region);
  has_changed_ = true;
  return places_[key] = regions_.size() - 1;
}

const Timeline* Translator::timeline_of(size_t ring_region) const {
  const uint32_t meter = ring_regions_[ring_region].meter.value_or(UINT32_MAX);
  return meter < naming_->meters.size() ? naming_->meters[meter].get() : nullptr;
}

bool Translator::learn(std::span<const Region> ring_regions) {
  ring_regions_.clear();
  for (const Region& region : ring_regions) {
    const std::optional<MeterName> name = meter_named(region);
    RingRegion& known = ring_regions_.emplace_back();
    if (name) known.meter = name->meter;
    if (timeline_of(ring_regions_.size() - 1) == nullptr)
      known.unnamed_place = place(name ? other(region.kind) : region);
  }
  gather_latest();
  return std::exchange(has_changed_, false);
}

bool Translator::learn(std::shared_ptr<const Naming> naming) {
  if (naming->regions != naming_->regions) {
    named_places_.clear();
    for (const Region& region : *naming->regions) named_places_.push_back(place(region));
  }
  naming_ = std::move(naming);
  gather_latest();
  return std::exchange(has_changed_, false);
}

void Translator::append_placed(const Split& split, Split& placed) const {
  for (const Share& share : split) placed.push_back({place_of(share.region), share.part});
}

void Translator::gather_latest() {
  latest_.clear();
  for (size_t number = 0; number < ring_regions_.size(); ++number) {
    RingRegion& region = ring_regions_[number];
    region.first_share = latest_.size();
    if (const Timeline* timeline = timeline_of(number)) {
      append_placed(timeline->back().split, latest_);
      region.since_ns = timeline->size() > 1 ? timeline->back().since_ns : INT64_MIN;
    } else {
      latest_.push_back({region.unnamed_place, 1});
    }
    region.shares = latest_.size() - region.first_share;
  }
}

uint16_t Translator::main_region(uint32_t ring_region) const {
  return latest_[ring_regions_.at(ring_region).first_share].region;
}

void Translator::translate_values(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns,
                                  std::span<int64_t> named) const {
  const auto share_out_by = [&](int64_t part_ns, const Split& split) {
    Split placed;
    append_placed(split, placed);
    share_out(part_ns, placed, named);
  };
  const auto& exceptions = *naming_->exceptions;
  for (auto exception =
           std::ranges::upper_bound(exceptions, begin_ns, {}, &Naming::Exception::end_ns);
       exception != exceptions.end() && exception->begin_ns < end_ns; ++exception) {
    const size_t region = std::ranges::find(ring_regions_, exception->meter, &RingRegion::meter) -
                          ring_regions_.begin();
    if (region >= ns.size()) continue;
    const int64_t overlap_ns =
        std::min(end_ns, exception->end_ns) - std::max(begin_ns, exception->begin_ns);
    const int64_t taken_ns = std::clamp<int64_t>(overlap_ns, 0, ns[region]);
    share_out_by(taken_ns, exception->split);
    ns[region] -= taken_ns;
  }
  const int64_t middle_ns = std::midpoint(begin_ns, end_ns);
  for (size_t region = 0; region < ns.size(); ++region) {
    if (ns[region] == 0) continue;
    if (const RingRegion& known = ring_regions_[region]; middle_ns >= known.since_ns) {
      share_out(ns[region], {&latest_[known.first_share], known.shares}, named);
    } else {
      const Timeline& timeline = *timeline_of(region);
      const auto next = std::ranges::upper_bound(timeline.begin() + 1, timeline.end(), middle_ns,
                                                 {}, &SplitSince::since_ns);
      share_out_by(ns[region], next[-1].split);
    }
  }
}

void Translator::translate(std::string_view rows, int64_t unix_ahead_ns,
                           std::string& translated) const {
  std::vector<int64_t> ns;
  std::vector<int64_t> named;
  for (RowHeader row{}; !rows.empty();) {
    std::memcpy(&row, rows.data(), sizeof row);
    const char* values = rows.data() + sizeof row;
    rows.remove_prefix(row.row_bytes());

    if (row.value_bytes != 0) {
      ns.assign(std::min<size_t>(row.regions, ring_regions_.size()), 0);
      for (size_t i = 0; i < ns.size(); ++i) {
        std::memcpy(&ns[i], values + i * row.value_bytes, row.value_bytes);
        ns[i] &= kMaxStepNs;
      }
      named.assign(regions_.size(), 0);
      const int64_t end_ns = row.end_unix_ns - unix_ahead_ns;
      translate_values(ns, end_ns - row.wall_ns, end_ns, named);
      row.regions = static_cast<uint16_t>(named.size());
      row.value_bytes =
          std::ranges::any_of(named, [](int64_t value) { return value > UINT32_MAX; }) ? 8 : 4;
    }
    const size_t start = translated.size();
    translated.resize(start + row.row_bytes());
    std::memcpy(&translated[start], &row, sizeof row);
    for (size_t i = 0; i < row.regions && row.value_bytes != 0; ++i) {
      std::memcpy(&translated[start + sizeof row + i * row.value_bytes], &named[i],
                  row.value_bytes);
    }
  }
}

}  // namespace laggard::paths
