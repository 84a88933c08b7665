#include "paths/translator.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <numeric>
#include <utility>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

constexpr double kMostBehind = 0.9999;  // Of a split, whatever a note says.
constexpr double kNearlyAll = 0.8;
// With less of a stretch explained, a process is placed in the function around all of it.
constexpr float kLeastExplained = 0.1F;
constexpr std::string_view kFunctionMark = " (function)";

int64_t overlap_ns(const Naming::Earlier& spell, int64_t begin_ns, int64_t end_ns) {
  begin_ns = std::max(begin_ns, spell.begin_ns);
  end_ns = std::min(end_ns, spell.end_ns);
  if (!spell.parts) return end_ns - begin_ns;
  int64_t ns = 0;
  for (auto part =
           std::ranges::upper_bound(*spell.parts, begin_ns, {}, &Naming::Earlier::Part::end_ns);
       part != spell.parts->end() && part->begin_ns < end_ns; ++part)
    ns += std::min(end_ns, part->end_ns) - std::max(begin_ns, part->begin_ns);
  return ns;
}

// Of a spell of kBehind, in that time.
double waited_ns(const Naming::Earlier& spell, int64_t begin_ns, int64_t end_ns) {
  // Both count back from its end.
  const auto from_ns = static_cast<double>(spell.end_ns - std::min(end_ns, spell.end_ns));
  const auto to_ns = static_cast<double>(spell.end_ns - std::max(begin_ns, spell.begin_ns));
  const size_t slots = spell.slots && spell.slot_ns >= 1 ? spell.slots->size() : 0;
  const double slotted_ns = static_cast<double>(slots) * spell.slot_ns;
  double ns = spell.split->front().part * std::max(to_ns - std::max(from_ns, slotted_ns), 0.0);
  for (size_t back = slots > 0 ? static_cast<size_t>(from_ns / spell.slot_ns) : 0; back < slots;
       ++back) {
    const double edge_ns = static_cast<double>(back) * spell.slot_ns;
    if (edge_ns >= to_ns) break;
    ns += (*spell.slots)[slots - 1 - back] / Naming::kFullSlot *
          (std::min(to_ns, edge_ns + spell.slot_ns) - std::max(from_ns, edge_ns));
  }
  return ns;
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
  const bool is_full = regions_.size() >= kMaxProcessRegions - 2 && !places_.contains(key);
  if (is_full && !region.is_count() && region != other_region(region.kind))
    return place(other_region(region.kind));
  const uint16_t place = places_.try_emplace(key, regions_.size()).first->second;
  (place < regions_.size() ? regions_[place] : regions_.emplace_back()) = region;
  return place;
}

const Split* Translator::split_of(size_t ring_region) const {
  const uint32_t meter = ring_regions_[ring_region].meter;
  return meter < naming_->meters.size() ? naming_->meters[meter].split.get() : nullptr;
}

bool Translator::knows_all_meters() const {
  return std::ranges::all_of(ring_regions_, [&](const RingRegion& region) {
    return region.meter < naming_->meters.size() || region.meter >= kSignpost;
  });
}

std::string Translator::apart(std::string_view name, RegionKind kind) const {
  const auto own = own_kinds_.find(name);
  if (own == own_kinds_.end() || own->second == kind) return std::string(name);
  return std::string(name.substr(0, kMaxRegionNameBytes - kFunctionMark.size())) += kFunctionMark;
}

void Translator::place_named() {
  named_places_.clear();
  for (Region region : *naming_->regions) {
    region.name.replace(0, region.whole().size(), apart(region.whole(), region.kind));
    region.name.resize(std::min<size_t>(region.name.size(), kMaxRegionNameBytes));
    region.parent = apart(region.parent, RegionKind::kWork);
    named_places_.push_back(place(region));
  }
  mark_own_regions();
}

// What is taken from one for other threads' waiting leaves it as uncertain as that.
void Translator::mark_own_regions() {
  for (const Region& wait : regions_) {
    if (wait.kind != RegionKind::kWait || !wait.name.starts_with(kOnOtherThreads) ||
        !own_kinds_.contains(wait.parent))
      continue;
    if (const auto own = places_.find({wait.parent, RegionKind::kWork}); own != places_.end()) {
      int64_t& error_ns = regions_[own->second].sampling_error_ns;
      error_ns = std::max(error_ns, wait.sampling_error_ns);
    }
  }
}

// A function that has been sent under such a name stays in the list. It is marked as sampled, so
// that it does not outvote the program.
void Translator::reserve(std::span<const Region> own_regions) {
  const size_t known = own_kinds_.size();
  for (const Region& own : own_regions) {
    if (own.name.empty()) continue;
    own_kinds_.emplace(own.name, own.kind);
    const auto sent = places_.find({own.name, RegionKind::kWork});
    if (own.kind == RegionKind::kWait && sent != places_.end() &&
        !regions_[sent->second].is_sampled())
      regions_[sent->second].sampling_error_ns = Region::error_of_ms(1);
  }
  if (has_naming() && own_kinds_.size() > known) place_named();
}

void Translator::learn(std::span<const Region> ring_regions) {
  ring_regions_.clear();
  for (const Region& region : ring_regions) {
    const std::optional<MeterName> name = meter_named(region);
    RingRegion& known = ring_regions_.emplace_back();
    if (name) known.meter = name->meter;
    known.is_meter_of_work = name && region.kind == RegionKind::kWork;
    if (known.meter == kSignpost || split_of(ring_regions_.size() - 1) != nullptr) continue;
    // What the naming has said of the rest stays.
    const auto rest = places_.find({other_region(region.kind).name, region.kind});
    known.unnamed_place = !name                   ? place(region)
                          : rest != places_.end() ? rest->second
                                                  : place(other_region(region.kind));
    if (region.is_count() && region.name == kBytesSent) bytes_place_ = known.unnamed_place;
  }
  mark_own_regions();
}

bool Translator::learn(const std::shared_ptr<const Naming>& naming) {
  if (std::exchange(naming_, naming)->regions == naming->regions) return false;
  place_named();
  return true;
}

// Unexplained time lies with an outer function, often the program's outermost. That does not say
// that the process is there, and not in the functions that its samples show.
uint16_t Translator::place_around(Split split, std::optional<Share> unexplained) const {
  if (split.front().part >= kNearlyAll && !unexplained) return place_of(split.front().name);
  if (unexplained && unexplained->part > 1 - kLeastExplained) unexplained.reset();
  double left = 0;
  for (Share& share : split) {
    if (unexplained && share.name == unexplained->name)
      share.part = std::max(share.part - unexplained->part, 0.0F);
    if (is_behind(regions_[place_of(share.name)])) share.part = 0;
    left += share.part;
  }
  std::ranges::stable_sort(split, std::greater(), &Share::part);
  std::map<uint16_t, double> held;
  std::vector<uint16_t> around_largest;
  for (const Share& share : split) {
    uint16_t place = place_of(share.name);
    for (size_t depth = 0; depth < kMaxFrames; ++depth) {
      held[place] += share.part;
      if (&share == split.data()) around_largest.push_back(place);
      const auto parent = places_.find({regions_[place].parent, RegionKind::kWork});
      if (parent == places_.end()) break;
      place = parent->second;
    }
  }
  // The function around all of them may have no region. Then most of the time must do.
  for (const double least : {kNearlyAll, 0.5}) {
    const auto sure = std::ranges::find_if(
        around_largest, [&](uint16_t place) { return held[place] >= least * left; });
    if (sure != around_largest.end()) return *sure;
  }
  const auto rest = places_.find({std::string(kOtherWork), RegionKind::kWork});
  return rest != places_.end() ? rest->second : around_largest.back();
}

// A call that is made for the first time has no meter of its own yet. Work has its meter only when
// it ends, so a visit that goes on for long is named by its own latest samples.
uint16_t Translator::open_region(uint32_t ring_region) const {
  uint16_t region = ring_regions_.at(ring_region).unnamed_place;
  const Split* split = split_of(ring_region);
  std::optional<Share> unexplained;
  if (split != nullptr) unexplained = naming_->meters[ring_regions_[ring_region].meter].unexplained;
  for (const Naming::Earlier& part : *naming_->earlier) {
    if (part.meter != kUnknownMeter || !ring_regions_[ring_region].is_meter_of_work) continue;
    split = part.split.get();
    unexplained.reset();  // A long visit may be anywhere, also where no sample can show it.
  }
  if (split != nullptr) region = place_around(*split, unexplained);
  const std::optional<uint32_t> call = naming_->stuck_in;
  const bool is_better =
      call &&
      (regions_[region].name.starts_with(kOtherWaits) ||
       (regions_[region].kind == RegionKind::kWait && regions_[place_of(*call)].is_undecided()));
  return is_better ? place_of(*call) : region;
}

std::vector<RegionCalls> Translator::calls() const {
  std::vector<RegionCalls> sums(regions_.size());
  for (const auto& [split, calls, leader, unexplained] : naming_->meters) {
    if (calls.count == 0) continue;
    RegionCalls& sum = sums[place_of(split->front().name)];
    sum = {sum.count + calls.count,
           std::min(calls.shortest_ns, sum.count > 0 ? sum.shortest_ns : INT64_MAX)};
  }
  return sums;
}

// The largest share takes what rounding leaves.
void Translator::share_out(int64_t ns, const Split& split, Values& named) const {
  std::span shares(split);
  double behind = 0;
  if (shares.size() > 1 && is_behind(regions_[place_of(shares.back().name)])) {
    behind = std::min<double>(shares.back().part, kMostBehind);
    shares = shares.first(shares.size() - 1);
    named.likely_behind_ns.resize(named.ns.size());
  }
  const auto add = [&](const Share& share, int64_t part_ns) {
    named.ns[place_of(share.name)] += part_ns;
    if (behind > 0)
      named.likely_behind_ns[place_of(share.name)] += behind * static_cast<double>(part_ns);
  };
  int64_t left_ns = ns;
  for (const Share& share : shares.subspan(1)) {
    const int64_t part_ns = std::min(
        static_cast<int64_t>(static_cast<double>(ns) * share.part / (1 - behind)), left_ns);
    add(share, part_ns);
    left_ns -= part_ns;
  }
  add(shares.front(), left_ns);
}

// Until a visit has ended, the ring has it in some meter of work. It is far longer than most.
size_t Translator::ring_region_of(uint16_t meter, std::span<const int64_t> ns) const {
  if (meter != kUnknownMeter)
    return std::ranges::find(ring_regions_, meter, &RingRegion::meter) - ring_regions_.begin();
  size_t longest = ns.size();
  for (size_t region = 0; region < ns.size(); ++region) {
    if (ring_regions_[region].is_meter_of_work &&
        (longest == ns.size() || ns[region] > ns[longest]))
      longest = region;
  }
  return longest;
}

void Translator::undo_stand_ins(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns) const {
  const std::vector<StandIn>& all = *naming_->stand_ins;
  for (auto part = std::ranges::upper_bound(all, begin_ns, {}, &StandIn::end_ns);
       part != all.end() && part->begin_ns < end_ns; ++part) {
    const size_t booked = ring_region_of(part->booked_meter, ns);
    const size_t own = ring_region_of(part->own_meter, ns);
    if (std::max(booked, own) >= ns.size()) continue;
    const int64_t moved_ns =
        std::min(std::min(end_ns, part->end_ns) - std::max(begin_ns, part->begin_ns), ns[booked]);
    ns[booked] -= moved_ns;
    ns[own] += moved_ns;
  }
}

// It is taken from the stretches that tend to have it, as far as that goes.
void Translator::take_wait_from_work(uint32_t name, double wait_ns, Values& named) const {
  const auto take_by = [&](std::span<const double> weights) {
    const double scale = wait_ns / (std::accumulate(weights.begin(), weights.end(), 0.0) + 1);
    for (size_t place = 0; place < weights.size(); ++place) {
      const auto taken_ns = static_cast<int64_t>(
          std::min(scale * weights[place], static_cast<double>(named.ns[place])));
      named.ns[place] -= taken_ns;
      named.ns[place_of(name)] += taken_ns;
      wait_ns -= static_cast<double>(taken_ns);
    }
  };
  take_by(named.likely_behind_ns);
  std::vector<double> work_ns(named.ns.size());
  for (size_t place = 0; place < work_ns.size(); ++place)
    work_ns[place] =
        regions_[place].kind == RegionKind::kWork ? static_cast<double>(named.ns[place]) : 0;
  take_by(work_ns);
}

// `named` has the meters' time, and `ns` still that of the program's own regions.
void Translator::take_waits(std::span<const Naming::Earlier> later, int64_t begin_ns,
                            int64_t end_ns, std::span<int64_t> ns, Values& named) const {
  for (const Naming::Earlier& spell : later) {
    if (spell.kind != Naming::Earlier::Kind::kBehind || spell.begin_ns >= end_ns) continue;
    const double wait_ns = waited_ns(spell, begin_ns, end_ns);
    const uint32_t name = spell.split->front().name;
    if (spell.meter == kAllMeters) take_wait_from_work(name, wait_ns, named);
    if (spell.meter >= ns.size()) continue;
    const int64_t taken_ns = std::min(static_cast<int64_t>(wait_ns), ns[spell.meter]);
    ns[spell.meter] -= taken_ns;
    named.ns[place_of(name)] += taken_ns;
  }
}

void Translator::translate_values(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns,
                                  Values& named) const {
  using Kind = Naming::Earlier::Kind;
  const auto& all = *naming_->earlier;
  const std::span later(std::ranges::upper_bound(all, begin_ns, {}, &Naming::Earlier::end_ns),
                        all.end());
  const auto take = [&](const Naming::Earlier& spell, size_t region, int64_t most_ns) {
    if (region >= ns.size()) return;
    const int64_t taken_ns = std::clamp<int64_t>(most_ns, 0, ns[region]);
    share_out(taken_ns, *spell.split, named);
    ns[region] -= taken_ns;
  };
  undo_stand_ins(ns, begin_ns, end_ns);
  for (const Naming::Earlier& spell : later) {
    if (spell.kind == Kind::kInRegion && spell.begin_ns < end_ns)
      take(spell, spell.meter, overlap_ns(spell, begin_ns, end_ns));
  }
  for (size_t region = 0; region < ns.size(); ++region) {
    const uint32_t meter = ring_regions_[region].meter;
    if (ns[region] == 0 || meter >= naming_->meters.size()) continue;
    const std::optional<uint16_t> leader = naming_->meters[meter].leader;
    if (const size_t place = leader ? ring_region_of(*leader, ns) : region; place < region)
      ns[place] += std::exchange(ns[region], 0);
  }
  const int64_t middle_ns = std::midpoint(begin_ns, end_ns);
  // Single visits take their own time. The rest goes by the spell that holds the row's middle.
  for (const Kind kind : {Kind::kVisit, Kind::kSpell}) {
    const bool single = kind == Kind::kVisit;
    for (const Naming::Earlier& spell : later) {
      if (spell.kind != kind || spell.begin_ns >= (single ? end_ns : middle_ns) ||
          (!single && spell.end_ns < middle_ns))
        continue;
      take(spell, ring_region_of(spell.meter, ns),
           single ? overlap_ns(spell, begin_ns, end_ns) : INT64_MAX);
    }
  }
  for (size_t region = 0; region < ns.size(); ++region) {
    if (ns[region] == 0 || ring_regions_[region].meter == UINT32_MAX) continue;
    if (const Split* split = split_of(region)) {
      share_out(ns[region], *split, named);
    } else {
      named.ns[ring_regions_[region].unnamed_place] += ns[region];
    }
    ns[region] = 0;
  }
  take_waits(later, begin_ns, end_ns, ns, named);
  if (others_bytes_ && bytes_place_) named.ns[*bytes_place_] += others_bytes_(begin_ns, end_ns);
  for (size_t region = 0; region < ns.size(); ++region) {
    if (ns[region] != 0) named.ns[ring_regions_[region].unnamed_place] += ns[region];
  }
}

std::vector<int64_t> Translator::translate(std::vector<int64_t> ns, int64_t begin_ns,
                                           int64_t end_ns) const {
  ns.resize(ring_regions_.size());
  Values named{.ns = std::vector<int64_t>(regions_.size()), .likely_behind_ns = {}};
  translate_values(ns, begin_ns, end_ns, named);
  return named.ns;
}

int64_t Translator::translate(std::string_view rows, int64_t unix_ahead_ns,
                              std::string& translated) const {
  std::vector<int64_t> ns;
  Values named;
  int64_t end_ns = 0;
  for (RowHeader row{}; !rows.empty();) {
    std::memcpy(&row, rows.data(), sizeof row);
    const char* values = rows.data() + sizeof row;
    rows.remove_prefix(row.row_bytes());

    if (row.value_bytes != 0) {
      ns.assign(ring_regions_.size(), 0);  // A stand-in's time may be that of a later meter.
      named.ns.assign(regions_.size(), 0);
      for (size_t i = 0; i < std::min<size_t>(row.regions, ns.size()); ++i) {
        std::memcpy(&ns[i], values + i * row.value_bytes, row.value_bytes);
        // The leaf must still see that a sum of the program's own has passed the limit.
        if (ns[i] == kMaxStepNs + 1 && ring_regions_[i].meter == UINT32_MAX)
          named.ns[ring_regions_[i].unnamed_place] = ns[i];
        ns[i] &= kMaxStepNs;
      }
      named.likely_behind_ns.clear();
      end_ns = row.end_unix_ns - unix_ahead_ns;
      translate_values(ns, end_ns - row.wall_ns, end_ns, named);
      row.regions = static_cast<uint16_t>(named.ns.size());
      row.value_bytes =
          std::ranges::any_of(named.ns, [](int64_t value) { return value > UINT32_MAX; }) ? 8 : 4;
    }
    const size_t start = translated.size();
    translated.resize(start + row.row_bytes());
    std::memcpy(&translated[start], &row, sizeof row);
    for (size_t i = 0; i < row.regions && row.value_bytes != 0; ++i) {
      std::memcpy(&translated[start + sizeof row + i * row.value_bytes], &named.ns[i],
                  row.value_bytes);
    }
  }
  return end_ns;
}

}  // namespace laggard::paths
