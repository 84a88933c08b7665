#include "paths/names.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace laggard::paths {
namespace {

// Each region costs bytes in every window, and one this small explains little.
constexpr double kSmallestShare = 0.005;
// Past this many regions, the share that it takes doubles with each so many more.
constexpr size_t kPlentyOfRegions = 64;
constexpr double kRegionsPerDoubling = 24;
// Small waits look for a pool in so many functions around them.
constexpr size_t kDeepestPool = 8;
// Each change makes the trace store its table of regions again, so errors are stated with room to
// grow, and all at once.
constexpr double kRoomOfErrors = 1.2;
// With fewer samples, or a smaller share of the largest one's, a second function of a name does not
// matter.
constexpr int kLeastSamplesOfFunction = 5;
constexpr double kLeastShareOfFunction = 0.05;

bool has_several_functions(const Name& name) {
  const auto& [main, most] = *std::ranges::max_element(name.samples_of_definition, {},
                                                       [](const auto& of) { return of.second; });
  return std::ranges::any_of(name.samples_of_definition, [&, &main = main,
                                                          most = most](const auto& of) {
    const auto& [file, line] = of.first;
    return of.second >= std::max<double>(kLeastSamplesOfFunction, kLeastShareOfFunction * most) &&
           (file != main.first || (line != main.second && !line.empty() && !main.second.empty()));
  });
}

// Whether a thread spins in a GPU's driver or sleeps there is only a setting, so both are one
// region.
bool is_within_gpu_part(const Name& name) {
  return name.made_by != nullptr && name.made_by->region.nature == Nature::kInGpuLibrary;
}

}  // namespace

Name* Names::intern(Name name) {
  name.region.name.resize(std::min<size_t>(name.region.name.size(), kMaxRegionNameBytes));
  const std::pair key(name.region.name, name.region.kind);
  Name& known = names_.try_emplace(key, name).first->second;
  if (name.whole != nullptr) {
    known.whole = name.whole;
    if (known.made_by == nullptr) known.made_by = name.made_by;
  }
  if (name.seen_ns > known.seen_ns) {
    known.callers = std::move(name.callers);
    known.seen_ns = name.seen_ns;
    if (name.made_by != nullptr) known.made_by = name.made_by;
    if (known.number && known.made_by != nullptr) admit(*known.made_by);
    may_have_changed_ = true;
  }
  return &known;
}

Name* Names::part_of(Name& function, Nature nature) {
  const char* mark = nature == Nature::kOffProcessor ? " (off the processor)" : " (idle threads)";
  return intern(
      {.region = {.name = function.region.name + mark, .nature = nature}, .made_by = &function});
}

Name* Names::within(Region region, Name& function) {
  region.name += kInCaller + function.region.name;
  return intern({.region = std::move(region), .made_by = &function});
}

Name* Names::rest_in(Name& function) {
  Name* rest = within(undecided("rest"), function);
  rest->is_rest = true;
  return rest;
}

Name* Names::wait_in_phase(Name& wait, Name& phase) {
  Name* part = within({.name = wait.region.name,
                       .kind = RegionKind::kWait,
                       .source = wait.region.source,
                       .nature = wait.region.nature},
                      phase);
  if (part != &wait) part->undivided = &wait;  // A name that is too long is cut.
  return part;
}

void Names::place(Name& wait, Name* parent, double ns) {
  if (parent != nullptr && wait.placed_in != nullptr && ns <= wait.placed_ns) return;
  wait.placed_in = parent;
  wait.placed_ns = ns;
  if (wait.number && parent != nullptr) admit(*parent);
  may_have_changed_ = true;
}

Name* Names::gpu_part_of(Name* function) {
  const std::string whose = function != nullptr ? function->region.name : std::string(kOtherWork);
  constexpr std::string_view kMark = " (GPU)";
  return intern({.region = {.name = whose.substr(0, kMaxRegionNameBytes - kMark.size()) += kMark,
                            .nature = Nature::kInGpuLibrary},
                 .made_by = function});
}

// Each change makes the trace store its table of regions again, so a line must win clearly.
void Names::count_line(Name& name, const std::string& line, const Definition& definition) {
  if (line.empty() || name.region.source == kSeveralSources) return;
  ++name.samples_of_definition[definition];
  if (has_several_functions(name)) {
    name.region.source = kSeveralSources;
    may_have_changed_ = true;
    return;
  }
  const int samples = ++name.samples_of_line[line];
  if (samples <= 3 * name.samples_of_line[name.region.source] / 2) return;
  name.region.source = line;
  may_have_changed_ = true;
}

void Names::note_error(Name& name, double ns) {
  errors_have_grown_ |= ns > name.error_ns;
  name.error_ns = std::max(name.error_ns, ns);
}

// A function's error covers its parts under each caller. Other names add theirs to their region's.
void Names::restate_errors() {
  std::vector<double> errors_ns(admitted_.size());
  for (const auto& [key, name] : names_) {
    if (name.number || name.whole != nullptr || name.error_ns == 0) continue;
    const uint16_t number = number_of(name);
    errors_ns.resize(admitted_.size());
    errors_ns[number] = std::hypot(errors_ns[number], name.error_ns);
  }
  bool is_passed = false;
  for (size_t number = 0; number < admitted_.size(); ++number) {
    const Name& name = *admitted_[number];
    errors_ns[number] = name.earlier_error_ns + std::hypot(errors_ns[number], name.error_ns);
    is_passed |= errors_ns[number] > static_cast<double>(name.region.sampling_error_ns);
  }
  for (size_t number = 0; is_passed && number < admitted_.size(); ++number) {
    const double ms =
        std::min<double>(std::ceil(kRoomOfErrors * errors_ns[number] / 1e6), UINT32_MAX);
    int64_t& stated_ns = admitted_[number]->region.sampling_error_ns;
    stated_ns = std::max(stated_ns, Region::error_of_ms(static_cast<uint32_t>(ms)));
  }
  may_have_changed_ |= is_passed;
}

void Names::mark(Name& name, Nature nature) {
  may_have_changed_ |= std::exchange(name.region.nature, nature) != nature;
}

const Name* Names::enclosing_region(const Name& name) const {
  if (name.placed_in != nullptr) return name.placed_in;
  for (const std::string& caller : name.callers) {
    const auto found = names_.find({caller, RegionKind::kWork});
    if (found != names_.end() && found->second.number && &found->second != &name)
      return &found->second;
  }
  if (name.made_by == nullptr || name.made_by->number) return name.made_by;
  return name.region.nature == Nature::kOfWantedCaller ? enclosing_region(*name.made_by) : nullptr;
}

void Names::offer(Name& name, double share) {
  if (is_within_gpu_part(name)) return offer(*name.made_by, share);
  const size_t rivals = name.whole != nullptr ? parts_ : region_count();
  const size_t excess = std::max(rivals, kPlentyOfRegions) - kPlentyOfRegions;
  if (share >= kSmallestShare * std::exp2(static_cast<double>(excess) / kRegionsPerDoubling) &&
      (name.whole == nullptr || name.whole->number))
    admit(name);
}

Name* Names::pool_around(const Name& wait) {
  if (wait.region.kind != RegionKind::kWait || wait.region.is_undecided()) return nullptr;
  const bool is_pool = wait.region.name.starts_with(kOtherWaits);
  if (const std::string& own = wait.region.parent; !own.empty()) {
    return is_pool ? nullptr
                   : intern({{std::string(kOtherWaits) + kInCaller + own, RegionKind::kWait, own}});
  }
  const Name* function = wait.made_by;
  if (function != nullptr && (is_pool || !function->number)) function = enclosing_region(*function);
  if (function == nullptr) return nullptr;
  return within(other_region(RegionKind::kWait), *admitted_[function->number.value_or(0)]);
}

// Functions may call each other, so the way outwards need not end.
void Names::offer_small_waits(const ByName& shares) {
  ByName small;
  for (const auto& [name, share] : shares) {
    if (!name->number && name->undivided == nullptr) small[name] = share;
  }
  ByName pooled;
  for (size_t depth = 0; depth < kDeepestPool && !small.empty(); ++depth) {
    for (const auto& [name, share] : std::exchange(small, {})) {
      if (Name* pool = pool_around(*name)) small[pool] += share;
    }
    for (auto& [pool, share] : small) {
      offer(*pool, pooled[pool] += share);
      if (pool->number) share = 0;
    }
  }
}

// The caller of a part that may have to stay in its function would be a region with nothing in it.
void Names::want(Name& part, double ns) {
  if (!part.number) return;
  if (part.region.is_of_caller()) mark(part, Nature::kOfWantedCaller);
  if (part.made_by != nullptr && ns < kMostJoinedMs * 1e6) admit(*part.made_by);
}

void Names::admit(Name& name) {
  if (name.number) return;
  name.number = admitted_.size();
  admitted_.push_back(&name);
  may_have_changed_ = true;
  if (name.whole != nullptr) {
    name.region.nature = std::max(name.region.nature, Nature::kOfCaller);
    ++parts_;
  } else if (name.made_by != nullptr) {
    admit(*name.made_by);
  }
  if (name.placed_in != nullptr) admit(*name.placed_in);
}

void Names::inherit(const std::vector<Region>& regions) {
  for (const Region& region : regions) {
    Name& name = *intern({region});
    name.region = region;
    name.earlier_error_ns = static_cast<double>(region.sampling_error_ns);
    name.number = admitted_.size();
    admitted_.push_back(&name);
    if (!region.is_of_caller()) continue;
    name.whole = intern({{std::string(region.whole())}});
    ++parts_;
  }
  for (Name* name : admitted_) {
    const std::string parent = std::exchange(name->region.parent, {});
    if (!parent.empty() && name->made_by == nullptr) name->made_by = intern({{parent}});
  }
  may_have_changed_ = true;
}

bool Names::is_region(const std::string& name, RegionKind kind) const {
  const auto found = names_.find({name, kind});
  return found != names_.end() && found->second.number;
}

uint32_t Names::id_of(Name& name) {
  if (name.id) return *name.id;
  by_id_.push_back(&name);
  may_have_changed_ = true;
  return name.id.emplace(by_id_.size() - 1);
}

void Names::describe(Naming& naming) {
  if (std::exchange(errors_have_grown_, false) || may_have_changed_) restate_errors();
  if (may_have_changed_) renew_lists();
  naming.regions = regions_;
  naming.region_of_name = region_of_name_;
}

void Names::renew_lists() {
  std::vector<uint16_t> numbers(by_id_.size());
  std::ranges::transform(by_id_, numbers.begin(), [&](auto* name) { return number_of(*name); });
  if (!region_of_name_ || numbers != *region_of_name_)
    region_of_name_ = std::make_shared<std::vector<uint16_t>>(std::move(numbers));
  std::vector<Region> regions;
  for (const Name* name : admitted_) {
    Region& region = regions.emplace_back(name->region);
    if (const Name* parent = enclosing_region(*name)) region.parent = parent->region.name;
    const bool is_part = region.nature == Nature::kOffProcessor ||
                         region.nature == Nature::kIdleThreads ||
                         region.nature == Nature::kInGpuLibrary;
    if (const Name* function = is_part ? name->made_by : name->whole)
      region.source = function->region.source;
  }
  if (regions != *regions_) regions_ = std::make_shared<std::vector<Region>>(std::move(regions));
  may_have_changed_ = false;
}

uint16_t Names::number_of(const Name& name) {
  if (name.number) return *name.number;
  if (name.whole != nullptr) return number_of(*name.whole);
  if (name.undivided != nullptr) return number_of(*name.undivided);
  if (is_within_gpu_part(name)) return number_of(*name.made_by);
  // In its caller, a GPU's time would pass for the processor's.
  const bool is_gpus = name.region.nature == Nature::kInGpuLibrary;
  const Name* caller =
      name.region.kind == RegionKind::kWork && !is_gpus ? enclosing_region(name) : nullptr;
  if (caller != nullptr) return caller->number.value_or(0);
  const Name* pool = &name;
  for (size_t depth = 0; depth < kDeepestPool && (pool = pool_around(*pool)) != nullptr; ++depth) {
    if (pool->number) return *pool->number;
  }
  Name& rest = is_gpus                      ? *gpu_part_of(nullptr)
               : name.region.is_undecided() ? *intern({undecided_region(kOtherUndecided)})
                                            : *intern({other_region(name.region.kind)});
  admit(rest);
  return rest.number.value_or(0);
}

}  // namespace laggard::paths
