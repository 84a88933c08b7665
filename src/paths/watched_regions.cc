// The part of a WatchedProcess that says which names are large enough for a region of their own.

#include <algorithm>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

// The first moments of a run say little of what will matter, so shares are of at least this long.
constexpr int64_t kShortestRunNs = 10'000'000'000;
// A process with no more meters than this has a region for each call, however small.
constexpr size_t kFewMeters = 16;
// So has one with regions of its own, while the host has made fewer regions than this.
constexpr size_t kFewRegions = 32;
// A function should be divided among its callers if two have this share of the process's time in
// it.
constexpr double kLargeCallerShare = 0.04;
// The share may be that of a spell, from so much time on, since the root divides no part late.
constexpr double kLargeCallerNs = 0.5e9;

}  // namespace

// A function may run only in long visits, and take too little in any one of them for a region.
void WatchedProcess::count_long_visit(const Spell& spell, ByName& ns) {
  if (!spell.is_one_visit) return;
  for (const auto& [id, part] : *spell.split) ns[whole_of(&names_.with_id(id))] += part * spell.ns;
}

void WatchedProcess::offer_names() {
  const auto age_ns = static_cast<double>(looked_ns_ - file_->opened_ns);
  const double run_ns = std::max<double>(age_ns, ended_ ? 1 : kShortestRunNs);
  ByName shares = in_long_visits_ns_;
  for (const Spell& spell : profile_.unsettled()) count_long_visit(spell, shares);
  for (auto& [name, share] : shares) share /= run_ns;
  ByName large_in_spell;
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    const auto spell_ns = static_cast<double>(looked_ns_ - use.present.span.begin_ns);
    const double share =
        std::max(use.ns / run_ns,
                 use.is_call() && use.recent_ns >= kBurstNs ? use.recent_ns / period_ns_ : 0);
    for (const auto& [id, part] : *naming_.meters[meter].split) {
      Name& name = names_.with_id(id);
      shares[&name] += part * share;
      if (name.whole != nullptr) shares[name.whole] += part * share;
      if (name.undivided != nullptr && !name.number) shares[name.undivided] += part * share;
      if (part * use.present.ns >= std::max(kLargeCallerNs, kLargeCallerShare * spell_ns))
        ++large_in_spell[&name];
    }
    // The function of a stretch counts all the time in it, however little is its own.
    if (use.purpose.activity == Activity::kWork && use.purpose.after != kNoSite &&
        !collector_.runs_python())
      shares[use.stretch->name] += share;
    if (is_around_own_regions(use.purpose)) shares[use.stretch->outer] = 1;
  }
  const bool is_too_early = doubt_ >= kLeastDoubt && 2 * age_ns < kSettlingNs && !ended_;
  const auto meters = static_cast<size_t>(std::ranges::count_if(
      profile_.uses(), [](const Use& use) { return !use.purpose.is_call_on_one_path(); }));
  ByName large_callers;
  for (const auto& [name, share] : shares) {
    const bool is_wanted = name->region.kind == RegionKind::kWait && name->undivided == nullptr &&
                           (meters <= kFewMeters ||
                            (!name->region.parent.empty() && names_.region_count() < kFewRegions));
    if (name->whole == nullptr) names_.offer(*name, is_wanted ? 1 : std::min(share, 1.0));
    const bool is_large =
        share * run_ns >= kLargeCallerShare * age_ns || large_in_spell.contains(name);
    if (name->whole != nullptr && is_large && !is_too_early) ++large_callers[name->whole];
  }
  names_.offer_small_waits(shares);
  for (const auto& [name, share] : shares) {
    if (name->whole == nullptr) continue;
    names_.offer(*name, share);
    if (large_callers[name->whole] > 1) names_.want(*name, share * run_ns);
  }
}

}  // namespace laggard::paths
