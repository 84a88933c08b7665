#include "paths/stretch.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

namespace laggard::paths {
namespace {

using Json = nlohmann::json;

// Processes that depart at one time, and about as far, probably do so for one reason.
constexpr double kLeastLikeness = 0.5;
constexpr double kWeightOfDeparted = 0.25;
// While a stretch is this new, each sample is welcome, however closely it was taken.
constexpr int64_t kWelcomeNs = 5'000'000'000;
// So is each of a usual visit, while the host has fewer than this.
constexpr double kScantSamples = 50;
// A process's past is what many of its spells were like. With this lead it gives way in a minute.
constexpr double kLongestLeadNs = kWeightOfDeparted * 60e9;
constexpr double kChangeBeyondChance = 3;
// New functions have taken the old ones' place, if chance explains their samples this seldom.
constexpr double kChanceOfStrangers = 1e-4;
// Fewer samples than this cannot show that visits of the usual length hold other work.
constexpr double kTellingSamples = 12;
// But they can show that it is not that of others, who have a name so many times more seldom.
constexpr double kLeastRatio = 10;
// Past this share of a pool, what is new to it counts for more than chance in the rest.
constexpr double kMostOfPool = 0.75;
// A long visit recurs if the host has so many times its samples from others of its length.
constexpr double kRecurrences = 3;

// Where a spell finds its like among the pools.
int pool_of(const Evidence& evidence, const Spell* visit, double usual_ns) {
  if (visit != nullptr && visit->is_one_visit)
    return visit->is_unfinished ? 2 : std::max(2, std::ilogb(evidence.visit_ns()));
  const double excess = evidence.visit_ns() / usual_ns - 1;
  return std::abs(excess) > kAlike && usual_ns > 0 ? (excess > 0 ? 1 : -1) : 0;
}

// Whether a few samples can be of the same work as the many of others.
bool may_be_like(const Profile& few, const Profile& many) {
  return std::ranges::all_of(few.shares, [&](const auto& own) {
    const auto theirs = many.shares.find(own.first);
    return own.first == nullptr || own.second * few.samples < 0.5 ||
           (theirs != many.shares.end() && theirs->second > own.second / kLeastRatio);
  });
}

// The usual work of a long visit that recurs is that of its like. Set against the stretch's short
// visits, each would have too few samples to show its smaller functions.
std::optional<Profile> usual_of_like(const Evidence& own, const Profile& seen,
                                     const Evidence& like) {
  Evidence others = like;
  others.add(own, -1);
  if (others.expected < std::max(kRecurrences * own.expected, kTellingSamples) ||
      !may_be_like(seen, Profile::of(others)) || seen.shares == all_in(nullptr))
    return {};
  Profile usual = Profile::alone(like);
  usual.visit_ns = seen.visit_ns;
  usual.paced_ns = seen.paced_ns;
  return usual;
}

// A process whose such visits are longer or shorter than the host's does other work in them.
std::optional<Profile> usual_of_recurring(const Evidence& own, const Profile& seen,
                                          const LongVisits::value_type& hosts,
                                          const LongVisits& processes) {
  const auto like = processes.find(hosts.first);
  const bool differs = like != processes.end() &&
                       std::abs(like->second.visit_ns() / hosts.second.visit_ns() - 1) > kAlike;
  const std::optional<Profile> usual =
      differs ? usual_of_like(own, seen, like->second) : std::nullopt;
  return usual ? usual : usual_of_like(own, seen, hosts.second);
}

// The other shares take up the rest. Returns false, and changes nothing, unless there are both.
bool shorten_sleep(Profile& profile, double factor) {
  const auto is_off = [](const Name* part) {
    return part != nullptr && part->nature() == Nature::kOffProcessor;
  };
  const double asleep = profile.share_asleep();
  double awake = 0;
  for (const auto& [part, share] : profile.shares) awake += is_off(part) ? 0 : share;
  if (!(asleep > 0 && asleep < 1 && awake > 0)) return false;
  for (auto& [part, share] : profile.shares)
    share = is_off(part) ? share * factor : share / awake * (1 - asleep * factor);
  return true;
}

// Others' sleep is not this one's, which the scheduler has counted.
void limit_sleep(Profile& profile, const Spell& spell) {
  const double most =
      std::max(spell.evidence.asleep / spell.evidence.expected, spell.asleep_ns / (spell.ns + 1));
  // A rest is undecided, and so is the queue for a core that follows it.
  const bool rests = std::ranges::any_of(profile.shares, [](const auto& share) {
    return share.first != nullptr && share.first->is_rest && share.second > 0;
  });
  if (rests && most > kAlike) return;
  if (profile.share_asleep() > most) shorten_sleep(profile, most / profile.share_asleep());
  // The shares are of the time without a queue for a core. That came as it ran, or else as it woke.
  const double visits = spell.is_one_visit ? 1 : spell.visits;
  const double unqueued =
      spell.evidence.visit_ns() * visits / (spell.ns * (1 - spell.share_behind()));
  if (unqueued < 1 - kAlike && shorten_sleep(profile, unqueued))
    profile.doubt.unexplained = 1 - unqueued;
}

Json saved(const Name* name) {
  if (name == nullptr) return nullptr;
  const Region& region = name->region;
  const Json maker = name->made_by != nullptr ? name->made_by->region.name : "";
  Json entry{region.name, region.source, region.nature, name->callers, maker, saved(name->whole)};
  if (region.kind == RegionKind::kWait) entry.push_back(name->is_rest);
  return entry;
}

Name* loaded(const Json& entry, Names& names) {
  if (entry.is_null()) return nullptr;
  Name name{{.name = entry.at(0), .source = entry.at(1), .nature = entry.at(2)}, entry.at(3)};
  if (const std::string maker = entry.at(4); !maker.empty()) name.made_by = names.intern({{maker}});
  name.whole = loaded(entry.at(5), names);
  if (entry.size() == 6) return names.intern(std::move(name));
  name.region.kind = RegionKind::kWait;
  Name* wait = names.intern(std::move(name));
  wait->is_rest = entry.at(6);
  return wait;
}

}  // namespace

double Spell::share_behind() const {
  return std::min(evidence.behind_ns() * (is_one_visit ? 1 : visits) / (ns + 1), 1 - kLeastWork);
}

double Spell::excess_ns(double more_ns, double more_visits) const {
  return visits > 0 ? more_ns - more_visits * ns / visits : more_ns;
}

bool Spell::differs(double more_ns, double more_visits, double least_ns) const {
  return visits > 0 &&
         std::abs(excess_ns(more_ns, more_visits)) > std::max(least_ns, kAlike * more_ns);
}

std::optional<size_t> Spell::find_change(std::span<const Span> later, double least_ns) const {
  double sum = 0;
  double squares = 0;
  double best_score = 0;
  std::optional<size_t> best;
  for (size_t first = later.size(); first-- > 0;) {
    sum += later[first].ns();
    squares += later[first].ns() * later[first].ns();
    const auto count = static_cast<double>(later.size() - first);
    const double score = std::pow(excess_ns(sum, count), 2) / count;
    if (score > best_score && differs(sum, count, least_ns)) {
      best_score = score;
      best = first;
    }
  }
  const auto count = static_cast<double>(later.size());
  const double variance = squares / count - sum * sum / (count * count);
  return best_score > kChangeBeyondChance * kChangeBeyondChance * variance ? best : std::nullopt;
}

void Spell::add_to(LongVisits& others, int64_t now_ns) const {
  Evidence& like = others[pool_of(evidence, this, 0)];
  like.fade(now_ns, kHalfLifeNs);
  like.add(evidence);
}

bool Spell::is_other_work(const Evidence& later) const {
  if (std::min(later.expected, evidence.expected) < kTellingSamples) return false;
  const Profile so_far = Profile::of(evidence);
  Profile seen = Profile::of(later, &so_far);
  seen.visit_ns = so_far.visit_ns;
  ByName changes = judge(so_far, seen, 0).changes;
  return !changes.empty() && !changes.contains(nullptr);
}

// By Good and Turing, a sample has a new name about as often as the earlier ones have a name of
// their own.
std::optional<Span> Spell::find_new_work(std::span<const Seen> later) {
  ByName known = evidence.running;
  for (const auto& [name, count] : forerunners) known[name] += count;
  for (const Seen& sample : strangers) known[sample.name] -= 1;
  size_t first = later.size();
  while (first > 0 && later[first - 1].name != nullptr && known[later[first - 1].name] < 0.5)
    --first;
  if (first > 0) {
    for (const Seen& sample : std::exchange(strangers, {})) known[sample.name] += 1;
    known_until_ns = later[first - 1].at_ns;
  }
  for (const Seen& sample : later.first(first)) known[sample.name] += 1;
  std::ranges::copy(later.subspan(first), std::back_inserter(strangers));
  double all = 1;
  double single = 1;
  for (const auto& [name, count] : known) {
    all += count;
    single += count < 1.5 ? count : 0;
  }
  const auto count = static_cast<double>(strangers.size());
  const bool is_sure = first < later.size() && count >= kFewestSamples &&
                       std::pow(single / all, count) < kChanceOfStrangers;
  const std::optional<Span> change =
      is_sure ? std::optional(Span{span.meter, known_until_ns, strangers.front().at_ns})
              : std::nullopt;
  if (is_sure || count >= kTellingSamples) {
    known_until_ns = strangers.back().at_ns;
    strangers.clear();
  }
  return change;
}

void Spell::carry_on_from(const Spell& before) {
  forerunners = before.evidence.running;
  if (before.evidence.expected < kTellingSamples) {
    for (const auto& [name, count] : before.forerunners) forerunners[name] += count;
  }
  strangers = before.strangers;
  known_until_ns = before.known_until_ns;
}

// This is Boyer and Moore's vote, with each spell's time as its voices. Those against count less,
// or noise would use the lead up.
void Spell::remember(const Spell& ended, int64_t now_ns) {
  const double ratio =
      ended.evidence.expected * evidence.paced / (ended.evidence.paced * evidence.expected);
  const bool is_alike = std::abs(ratio - 1) < 2 * kAlike && !is_other_work(ended.evidence);
  ns += is_alike ? ended.ns : -kWeightOfDeparted * ended.ns;
  evidence.fade(now_ns, kHalfLifeNs);
  if (is_alike) evidence.add(ended.evidence);
  if (ns < 0) evidence = ended.evidence;
  ns = std::min(std::abs(ns), kLongestLeadNs);
}

void Stretch::add(Spell& spell, const Evidence& more, double weight, int64_t now_ns) {
  born_ns = std::min(born_ns, now_ns);
  const int pool = pool_of(spell.evidence, &spell, pools[0].visit_ns());
  const bool fills_pool = pool == 0 && pools[0].expected < kScantSamples;
  weight = spell.is_one_visit || fills_pool || now_ns - born_ns < kWelcomeNs
               ? 1
               : weight * (pool != 0 ? kWeightOfDeparted : 1);
  Evidence& all = pools[spell.is_one_visit ? pool : 0];
  all.fade(now_ns, spell.is_unfinished ? kSettlingNs : kHalfLifeNs);
  all.add(more, weight);
  if (spell.is_one_visit) return;
  news += weight * more.expected;
  spell.evidence.pooled += weight * more.expected;
  if (Evidence& witness = pools[pool]; pool != 0 && (spell.evidence.expected > witness.expected ||
                                                     now_ns - witness.faded_ns > kSettlingNs)) {
    witness = spell.evidence;
    witness.faded_ns = now_ns;
  }
}

void Stretch::renew(double least_news) {
  if (news <= (usual.visit_ns > 0 ? least_news * (usual.samples + 1) : 0)) return;
  usual = Profile::alone(pools[0]);
  news = 0;
  split = nullptr;
  ++version;
}

// From the host's profile to that of the process's past, and from there to the spell's. Where its
// own samples are too few, those of peers that stand out in the same way speak for it.
Profile Stretch::estimate(const Evidence& past, const Spell& spell, Names& names,
                          const LongVisits& long_visits) const {
  Profile profile = usual;
  const Evidence* team = pools.contains(0) ? &pools.at(0) : &spell.evidence;
  Doubt doubt;
  for (const Evidence* own : {&past, &spell.evidence}) {
    const bool is_one_visit = own != &past && spell.is_one_visit;
    if (own->expected == 0 || own->expected < spell.evidence.expected / 4) continue;
    Profile seen = Profile::of(*own, &profile);
    if (usual.samples > 0)
      seen.in_usual = std::clamp((own->pooled - news) / usual.samples, 0.0, kMostOfPool);
    const auto like = pools.find(pool_of(*own, is_one_visit ? &spell : nullptr, usual.visit_ns));
    const bool has_peers =
        like != pools.end() && like->first != 0 && like->second.expected > 2 * own->expected;
    const std::optional<Profile> recurring =
        is_one_visit && has_peers && !spell.is_unfinished
            ? usual_of_recurring(*own, seen, *like, long_visits)
            : std::nullopt;
    profile = recurring.value_or(profile);
    if (profile.visit_ns == 0 || (is_one_visit && seen.samples > 2 * profile.samples)) {
      const bool borrows = has_peers && seen.samples < kTellingSamples &&
                           may_be_like(seen, Profile::of(like->second));
      team = borrows ? &like->second : own;
      profile = Profile::alone(*team);
      doubt = profile.doubt;
      continue;
    }
    const double lasted_ns = own == &past ? INFINITY : spell.ns;
    Verdict verdict = judge(profile, seen, lasted_ns);
    const bool is_open = verdict.changes.empty() || verdict.changes.contains(nullptr);
    if (!is_open) team = own;
    if (has_peers && is_open && verdict.doubt.unnamed + verdict.doubt.error > kAlike) {
      const Profile peers = Profile::of(like->second, &profile);
      Verdict theirs = judge(profile, peers, lasted_ns);
      const double scale =
          (1 - profile.visit_ns / seen.visit_ns) / (1 - profile.visit_ns / peers.visit_ns);
      for (auto& [function, change] : theirs.changes) change *= scale;
      const auto is_sleep = [&](const Profile& of) {
        return (of.asleep_ns - profile.asleep_ns) / (of.visit_ns - profile.visit_ns) > 0.5;
      };
      if (scale > kLeastLikeness && is_sleep(seen) == is_sleep(peers) &&
          may_hold(theirs.changes, profile, seen)) {
        if (!theirs.changes.empty()) team = &like->second;
        verdict.changes = std::move(theirs.changes);
      }
    }
    const double inherited =
        verdict.changes.empty() && profile.shares.contains(nullptr) ? doubt.unnamed : 0;
    // Nobody else answers for the error of a pool of long visits.
    doubt = {std::max(inherited, verdict.doubt.unnamed),
             std::max(verdict.doubt.error, recurring ? recurring->doubt.error : 0)};
    profile = changed(profile, seen, verdict.changes);
  }
  // A main thread that only waits looks the same whatever its threads do.
  if (!spell.is_one_visit && pools.contains(0) && team == &pools.at(0) &&
      past.has_other_team_than(*team))
    team = &past;
  if (spell.evidence.has_other_team_than(*team)) team = &spell.evidence;
  if (team->threads > 1) count_idle_threads(profile.shares, *team, names);
  profile.doubt = doubt;
  limit_sleep(profile, spell);
  return profile;
}

// Names may hold any bytes, which a binary form of JSON keeps.
std::string save_stretches(const Stretches& stretches) {
  Json all = Json::array();
  for (const auto& [key, stretch] : stretches) {
    for (const auto& [pool, evidence] : stretch.pools) {
      if (evidence.expected < kFewestSamples) continue;
      Json counts = Json::array();
      for (const ByName* kind : {&evidence.running, &evidence.blocked}) {
        for (const auto& [name, count] : *kind)
          counts.push_back({kind == &evidence.running, saved(name), count});
      }
      all.push_back({key, pool, evidence.expected, evidence.asleep, evidence.visits, counts});
    }
  }
  std::string bytes;
  Json::to_cbor(all, bytes);
  return bytes;
}

Stretches load_stretches(const std::string& bytes, Names& names) try {
  Stretches stretches;
  for (const Json& entry : Json::from_cbor(bytes)) {
    Stretch& stretch = stretches[entry.at(0)];
    Evidence& evidence = stretch.pools[entry.at(1)];
    evidence = {entry.at(2), entry.at(3), entry.at(4), entry.at(4)};
    evidence.faded_ns = clock_ns(CLOCK_MONOTONIC);
    for (const Json& count : entry.at(5))
      (count.at(0) ? evidence.running : evidence.blocked)[loaded(count.at(1), names)] = count.at(2);
    stretch.news += evidence.expected;
  }
  for (auto& [key, stretch] : stretches) stretch.renew(0);
  return stretches;
} catch (const Json::exception&) {
  return {};
}

}  // namespace laggard::paths
