#include "paths/stretch.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace laggard::paths {
namespace {

using Json = nlohmann::json;

constexpr int64_t kHalfLifeNs = 120'000'000'000;
// Processes that depart at one time probably do so for one reason. Those of a minute ago may not.
constexpr int64_t kDepartedHalfLifeNs = 10'000'000'000;
// Visits that differ by less than this share are alike.
constexpr double kAlike = 0.05;
constexpr double kWeightOfDeparted = 0.25;  // In the common profile.
constexpr double kChangeBeyondChance = 3;
// So many samples give a profile to within a few percent.
constexpr double kEnoughSamples = 200;
// Long visits of one length stand for each other once there have been so many.
constexpr int kRecurring = 4;
// A process's own samples of a function's callers outweigh the host's from about so many on.
constexpr double kCommonCallers = 30;

bool is_off_processor(const Name* name) {
  return name != nullptr && name->region.nature == Nature::kOffProcessor;
}

int length_class(const Span& visit) { return std::ilogb(visit.ns()); }

// Divides each function's share among its callers.
ByName under_callers(ByName shares, const ByName& own, const Evidence& common) {
  ByName calls = own;
  for (const auto& [call, count] : common.by_caller)
    calls[call] += count * kCommonCallers / (common.expected + 1);
  ByName totals;
  for (const auto& [call, count] : calls) totals[call->whole] += count;
  for (const auto& [call, count] : calls) {
    if (const auto whole = shares.find(call->whole); whole != shares.end() && count > 0) {
      const double part = whole->second * count / totals[call->whole];
      shares[call] = part;
    }
  }
  for (const auto& [whole, count] : totals) {
    if (count > 0) shares.erase(whole);
  }
  return shares;
}

// What the processes that depart the same way have shown, scaled to this one's excess.
ByName borrowed_departures(const Stretch& stretch, const Profile& common, const Profile& usual,
                           const Profile& seen, Names& names) {
  const double excess = 1 - usual.visit_ns / seen.visit_ns;
  const Profile others = Profile::of(excess > 0 ? stretch.above : stretch.below, names);
  const double scale = excess / (1 - common.visit_ns / others.visit_ns);
  if (!(std::abs(excess) > kAlike && scale > 0)) return {};
  ByName departed = departures(common, others);
  for (auto& [name, share] : departed) share *= scale;
  return departed;
}

Json saved(const Evidence& evidence) {
  Json entry = {evidence.expected, evidence.visits, evidence.asleep};
  for (const ByName* counts : {&evidence.running, &evidence.blocked}) {
    for (const auto& [name, count] : *counts) {
      if (name == nullptr) continue;
      const Region& region = name->region;
      const std::string& maker =
          name->made_by != nullptr ? name->made_by->region.name : region.parent;
      entry.push_back({counts == &evidence.running, count, region.name, region.source,
                       region.nature, name->callers, maker});
    }
  }
  return entry;
}

void load(FadingEvidence& evidence, const Json& entry, Names& names) {
  evidence.halved_ns = clock_ns(CLOCK_MONOTONIC);
  evidence.expected = entry.at(0);
  evidence.visits = entry.at(1);
  evidence.asleep = entry.at(2);
  for (const Json& item : entry) {
    if (!item.is_array()) continue;
    Name name{{.name = item.at(2), .source = item.at(3), .nature = item.at(4)}, item.at(5)};
    if (const std::string maker = item.at(6); !maker.empty())
      name.made_by = names.intern({{maker}});
    (item.at(0) ? evidence.running : evidence.blocked)[names.intern(name)] = item.at(1);
  }
}

}  // namespace

void Stretch::add_long_visit(const Span& visit, const Evidence& evidence) {
  LongVisits& alike = long_visits[length_class(visit)];
  alike.evidence.fade(visit.end_ns, kHalfLifeNs);
  alike.evidence.add(evidence);
  ++alike.count;
}

Estimate Stretch::estimate_long_visit(const Span& visit, const Evidence& evidence,
                                      Names& names) const {
  Profile profile = Profile::of(evidence, names);
  double samples = evidence.expected;
  if (const auto alike = long_visits.find(length_class(visit));
      alike != long_visits.end() && alike->second.count >= kRecurring) {
    Profile usual = Profile::of(alike->second.evidence, names);
    samples = usual.samples;
    usual.visit_ns = profile.visit_ns;
    profile = refine(usual, profile, departures(usual, profile));
  }
  return {under_callers(profile.shares, evidence.by_caller, {}),
          samples < kEnoughSamples ? 1 : profile.unexplained()};
}

// Names may hold any bytes, which a binary form of JSON keeps.
std::string save_stretches(const Stretches& stretches) {
  Json all = Json::array();
  for (const auto& [key, stretch] : stretches) {
    if (stretch.common.running.empty()) continue;
    all.push_back({key, saved(stretch.common), saved(stretch.below), saved(stretch.above)});
  }
  std::string bytes;
  Json::to_cbor(all, bytes);
  return bytes;
}

Stretches load_stretches(const std::string& bytes, Names& names) {
  Stretches stretches;
  try {
    for (const Json& entry : Json::from_cbor(bytes)) {
      Stretch& stretch = stretches[entry.at(0)];
      load(stretch.common, entry.at(1), names);
      load(stretch.below, entry.at(2), names);
      load(stretch.above, entry.at(3), names);
    }
  } catch (const Json::exception&) {
    stretches.clear();
  }
  return stretches;
}

double OwnStretch::excess_ns(double ns, double visits) const {
  const Spell& spell = spells_.back();
  return spell.visits > 0 ? ns - visits * spell.ns / spell.visits : ns;
}

bool OwnStretch::differ(double ns, double visits, double least_ns) const {
  return spells_.back().visits > 0 &&
         std::abs(excess_ns(ns, visits)) > std::max(least_ns, kAlike * ns);
}

std::optional<size_t> OwnStretch::find_change(std::span<const Span> visits, double least_ns) const {
  double sum = 0;
  double squares = 0;
  double best_score = 0;
  std::optional<size_t> best;
  for (size_t first = visits.size(); first-- > 0;) {
    sum += visits[first].ns();
    squares += visits[first].ns() * visits[first].ns();
    const auto count = static_cast<double>(visits.size() - first);
    const double excess = std::abs(excess_ns(sum, count));
    if (excess / std::sqrt(count) > best_score && differ(sum, count, least_ns)) {
      best_score = excess / std::sqrt(count);
      best = first;
    }
  }
  const auto count = static_cast<double>(visits.size());
  const double variance = squares / count - sum * sum / (count * count);
  return best_score * best_score > kChangeBeyondChance * kChangeBeyondChance * variance
             ? best
             : std::nullopt;
}

bool OwnStretch::does_other_work(const Evidence& evidence, Names& names) const {
  const Evidence& so_far = spells_.back().evidence;
  if (std::min(evidence.expected, so_far.expected) < kTellingSamples) return false;
  Profile fewer = Profile::of(evidence, names);
  fewer.samples = 1 / (1 / evidence.expected + 1 / so_far.expected);
  fewer.visit_ns = so_far.visit_ns();
  return !departures(Profile::of(so_far, names), fewer).empty();
}

void OwnStretch::begin_spell(int64_t at_ns) { spells_.push_back({at_ns}); }

void OwnStretch::add(Stretch& stretch, const Spell& more, int64_t now_ns) {
  // A spell counts for its time, however closely it was sampled. But until a profile is known at
  // all, each sample is welcome.
  const auto add_for_its_time = [&](FadingEvidence& sum, const Spell& spell, double weight) {
    sum.fade(now_ns, kHalfLifeNs);
    if (spell.evidence.expected == 0) return;
    sum.add(spell.evidence, sum.expected < kEnoughSamples
                                ? 1
                                : weight * spell.thin_samples / spell.evidence.expected);
  };
  for (; spells_.size() > 1 && spells_[1].begin_ns < now_ns - kSettlingNs; spells_.pop_front()) {
    add_for_its_time(past_, spells_.front(), 1);
  }
  Spell& spell = spells_.back();
  spell.ns += more.ns;
  spell.visits += more.visits;
  spell.thin_samples =
      spell.thin_samples * spell.evidence.fade(now_ns, kHalfLifeNs) + more.thin_samples;
  spell.evidence.add(more.evidence);

  const double ratio = spell.evidence.visit_ns() / stretch.common.visit_ns();
  const bool departs = std::abs(ratio - 1) > kAlike;
  add_for_its_time(stretch.common, more, departs ? kWeightOfDeparted : 1);
  if (!departs) return;
  FadingEvidence& alike = ratio > 1 ? stretch.above : stretch.below;
  alike.fade(now_ns, kDepartedHalfLifeNs);
  alike.add(more.evidence);
}

// From the host's profile to that of this process's past, and from there to the spell's.
Estimate OwnStretch::estimate(const Stretch& stretch, const Spell& spell, Names& names) const {
  const FadingEvidence& latest = spell.evidence;
  const Profile common = Profile::of(stretch.common, names);
  Profile profile = common;
  double doubt = common.samples < kEnoughSamples ? 1 - common.samples / kEnoughSamples : 0;
  for (const Evidence* own : {&past_, &latest}) {
    if (own->expected < latest.expected / 4) continue;
    const Profile seen = Profile::of(*own, names);
    ByName departed = departures(profile, seen);
    const double unproven = unproven_share(profile, seen, departed);
    if (own->expected < 2 * kEnoughSamples) doubt = std::max(doubt, unproven);
    const bool has_own_answer =
        !departed.empty() || (unproven == 0 && seen.visit_ns > profile.visit_ns);
    if (!has_own_answer) departed = borrowed_departures(stretch, common, profile, seen, names);
    profile = refine(profile, seen, departed);
  }
  // Others' sleep is not this one's, which the scheduler has counted.
  double off = 0;
  for (const auto& [name, share] : profile.shares) off += is_off_processor(name) ? share : 0;
  if (const double most = latest.asleep / latest.expected; off > most && off < 1) {
    for (auto& [name, share] : profile.shares)
      share *= is_off_processor(name) ? most / off : (1 - most) / (1 - off);
  }
  if (latest.asleep > kAlike * latest.expected && latest.expected < 2 * kEnoughSamples)
    doubt = std::max(doubt, profile.unexplained());
  return {under_callers(profile.shares, latest.by_caller, stretch.common), doubt};
}

}  // namespace laggard::paths
