#include "paths/translator.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

Region other(RegionKind kind) {
  return {std::string(kind == RegionKind::kWork ? kOtherWork : kOtherWaits), kind};
}

// The largest share comes first, and takes what rounding leaves.
void share_out(int64_t ns, const Split& split, std::span<int64_t> named) {
  int64_t left_ns = ns;
  for (const Share& share : std::span(split).subspan(1)) {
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
    regions_[known->second] = region;  // Its parent may have changed.
    return known->second;
  }
  if (regions_.size() >= kMaxProcessRegions - 2 && region != other(region.kind)) {
    return place(other(region.kind));
  }
  regions_.push_back(region);
  return places_[key] = regions_.size() - 1;
}

Split Translator::placed(Split split) const {
  for (Share& share : split) share.region = named_places_[share.region];
  std::ranges::sort(split, std::greater(), &Share::part);
  return split;
}

void Translator::learn(std::span<const Region> ring_regions, const Naming& naming) {
  named_places_.clear();
  if (naming.regions) {
    for (const Region& region : *naming.regions) named_places_.push_back(place(region));
  }

  splits_.clear();
  exceptions_.clear();
  for (const Region& region : ring_regions) {
    const std::optional<MeterName> name = meter_named(region);
    if (!name || name->meter >= naming.meters.size()) {
      splits_.push_back({{place(name ? other(region.kind) : region), 1}});
      continue;
    }
    for (const auto& [meter, begin_unix_ns, end_unix_ns, split] : naming.exceptions) {
      if (meter != name->meter) continue;
      exceptions_.push_back(
          {static_cast<uint16_t>(splits_.size()), begin_unix_ns, end_unix_ns, placed(split)});
    }
    splits_.push_back(placed(naming.meters[name->meter]));
  }
}

uint16_t Translator::main_region(uint32_t ring_region) const {
  return splits_.at(ring_region).front().region;
}

void Translator::translate_values(std::span<int64_t> ns, const RowHeader& row,
                                  std::span<int64_t> named) const {
  for (const Naming::Exception& exception : exceptions_) {
    if (exception.meter >= ns.size()) continue;
    const int64_t overlap_ns = std::min(row.end_unix_ns, exception.end_unix_ns) -
                               std::max(row.end_unix_ns - row.wall_ns, exception.begin_unix_ns);
    const int64_t taken_ns = std::min(overlap_ns, ns[exception.meter]);
    if (taken_ns <= 0) continue;
    share_out(taken_ns, exception.split, named);
    ns[exception.meter] -= taken_ns;
  }
  for (size_t region = 0; region < ns.size(); ++region) {
    if (ns[region] != 0) share_out(ns[region], splits_[region], named);
  }
}

void Translator::translate(std::string_view rows, std::string& translated) const {
  std::vector<int64_t> ns;
  std::vector<int64_t> named;
  for (RowHeader row{}; !rows.empty();) {
    std::memcpy(&row, rows.data(), sizeof row);
    const char* values = rows.data() + sizeof row;
    rows.remove_prefix(row.row_bytes());

    if (row.value_bytes != 0) {
      ns.assign(std::min<size_t>(row.regions, splits_.size()), 0);
      for (size_t i = 0; i < ns.size(); ++i) {
        std::memcpy(&ns[i], values + i * row.value_bytes, row.value_bytes);
        ns[i] &= kMaxStepNs;
      }
      named.assign(regions_.size(), 0);
      translate_values(ns, row, named);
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
