// A visit's length is measured, and only its division is sampled. So a profile is the usual one
// until samples show otherwise, and what they show to have changed gets the measured excess.
// Evidence is counted in nats: the logarithm of how much likelier one story makes the samples.
#include "paths/evidence.h"

#include <algorithm>
#include <cmath>

namespace laggard::paths {
namespace {

// A host makes thousands of tests in a minute. These are 4, 2.8 and 2 standard errors.
constexpr double kSureNats = 8;
constexpr double kLikelyNats = 4;
constexpr double kFaintNats = 2;
constexpr double kChanceErrors = 3;
// With so many samples, sleep that nobody has seen is not looked for any longer.
constexpr double kSamplesOfSearch = 800;
// A story of where an excess lies is ruled out if the best has this lead over it.
constexpr double kLeadNats = 3;
// An excess is not worth placing if it is under this share of a visit, or this long in all.
constexpr double kSlightExcess = 0.02;
constexpr double kSlightExcessNs = 60e6;
// Nor is the rest of an excess, once so much of it is placed.
constexpr double kNearlyAll = 0.85;
// If all stretches grow alike, the core has mostly slowed down. But one function may lie in all.
constexpr double kDoubtOfPaced = 0.25;
// Equal work takes equal time to within about this share.
constexpr double kPaceError = 0.015;
// Kuiper's statistic of even samples has this mean, and passes the second once in a hundred times.
constexpr double kUsualUnevenness = 1.25;
constexpr double kMostUnevenness = 2;

double sum_of(const ByName& values) {
  double sum = 0;
  for (const auto& [name, value] : values) sum += value;
  return sum;
}

void add_to(ByName& sum, const ByName& more, double weight) {
  for (const auto& [name, value] : more) sum[name] += weight * value;
}

ByName normalised(ByName values) {
  const double sum = sum_of(values);
  if (!(sum > 0)) return all_in(nullptr);
  for (auto& [name, value] : values) value /= sum;
  return values;
}

ByName of_nature(ByName values, std::initializer_list<Nature> natures) {
  for (auto& [name, value] : values)
    value *= name != nullptr && std::ranges::count(natures, name->nature()) > 0 ? 1 : 0;
  return values;
}

// For a name's share being `story` and not `rival`, when it had `share` of the samples.
double nats_for(double story, double rival, double share, const Profile& usual,
                const Profile& seen) {
  const double least = 0.5 / (usual.samples + 2);
  story = std::clamp(story, least, 1 - least);
  rival = std::clamp(rival, least, 1 - least);
  // Chance moves both alike in the samples that they share, which may be some of `seen` or all.
  const double apart = 1 - seen.in_usual;
  const double variance = std::max((2 * apart - 1) / seen.samples + 1 / usual.samples,
                                   apart * apart / seen.samples + apart / usual.samples);
  return (share * std::log(story / rival) + (1 - share) * std::log((1 - story) / (1 - rival))) /
         variance;
}

// Empty unless some share is surely not the usual one. A function that has most of a visit would
// get most of the excess anyway, so it takes less to give it all.
ByName find_changes(const Profile& usual, const Profile& seen, double excess) {
  ByName differences = seen.shares;
  add_to(differences, usual.shares, excess - 1);
  ByName changes;
  bool is_sure = false;
  for (const auto& [name, difference] : differences) {
    const double was = value_of(usual.shares, name);
    const double share = value_of(seen.shares, name);
    const bool explains = std::abs(excess) > kAlike && (share - was) * excess > 0;
    is_sure |= std::max(share, was) * seen.samples >= kFewestSamples - 0.5 &&
               nats_for(share, was, share, usual, seen) >
                   std::max(kFaintNats, kSureNats * (explains ? 1 - was : 1));
    if (nats_for(share, share - difference, share, usual, seen) > kLikelyNats)
      changes[name] = difference;
  }
  return is_sure ? changes : ByName{};
}

// For each name, how much likelier the samples are if it alone holds the excess than if all have
// grown alike. Null stands for a function that no sample has met.
ByName nats_of_holders(const Profile& usual, const Profile& seen, double excess) {
  ByName holders = all_in(nullptr, 0);
  add_to(holders, usual.shares, 0);
  add_to(holders, seen.shares, 0);
  for (auto& [name, nats] : holders) {
    const double was = value_of(usual.shares, name);
    const double story = was * (1 - excess) + excess;
    nats = story < excess / 2 && excess < 0
               ? -INFINITY
               : nats_for(story, was, value_of(seen.shares, name), usual, seen);
  }
  return holders;
}

// Each name gets the part of the excess that all stories which are left give it.
ByName sure_parts(const ByName& holders, const Profile& usual, double nats_of_alike,
                  double least_nats) {
  const bool may_be_alike = nats_of_alike >= least_nats;
  const auto is_left = [&](const auto& holder) { return holder.second >= least_nats; };
  const auto left = std::ranges::count_if(holders, is_left);
  if (left == 0) return usual.shares;
  Name* const holder = std::ranges::find_if(holders, is_left)->first;
  const double part = left > 1 ? 0 : may_be_alike ? value_of(usual.shares, holder) : 1;
  if (part >= kNearlyAll) return may_be_alike ? usual.shares : all_in(holder);
  ByName parts = all_in(nullptr, 1 - part);
  if (part > 0) parts[holder] += part;
  return parts;
}

// Time that is lacking cannot be left with a caller, so each story counts by its likelihood.
ByName likely_parts(const ByName& holders, const Profile& usual, double nats_of_alike,
                    double best_nats) {
  ByName parts;
  add_to(parts, usual.shares, std::exp(nats_of_alike - best_nats));
  for (const auto& [name, nats] : holders) {
    if (nats > best_nats - kLeadNats) parts[name] += std::exp(nats - best_nats);
  }
  return normalised(std::move(parts));
}

}  // namespace

bool Evidence::has_run_unseen(bool works_in_kernel) const {
  return expected - asleep - sum_of(running) >
         kAlike * expected + (works_in_kernel ? 1 : kChanceErrors) * std::sqrt(expected + 1);
}

double Evidence::slept() const {
  return std::min(std::max(expected - sum_of(running), 0.0), asleep);
}

double Evidence::lacking_of_behind() const {
  return behind > 0 ? std::clamp(1 + (expected - sum_of(running)) / behind, 0.0, 1.0) : 0;
}

bool Evidence::has_other_team_than(const Evidence& team) const {
  const double samples = sum_of(beside);
  if (samples < kFewestSamples) return false;
  const ByName theirs = normalised(team.beside);
  ByName differences = normalised(beside);
  add_to(differences, theirs, -1);
  return std::ranges::any_of(differences, [&](const auto& of) {
    const double share = value_of(theirs, of.first);
    return std::abs(of.second) * samples >
           std::max(kFewestSamples, kChanceErrors * std::sqrt(samples * share * (1 - share)));
  });
}

void Evidence::add(const Evidence& other, double weight) {
  add_to(running, other.running, weight);
  add_to(beside, other.beside, weight);
  add_to(blocked, other.blocked, weight);
  add_to(checked, other.checked, weight);
  threads = std::max(threads, other.threads);
  for (const auto sum :
       {&Evidence::expected, &Evidence::asleep, &Evidence::visits, &Evidence::paced,
        &Evidence::pooled, &Evidence::certain, &Evidence::behind, &Evidence::held})
    this->*sum += weight * other.*sum;
}

void Evidence::scale(double weight) {
  Evidence scaled{.faded_ns = faded_ns};
  scaled.add(*this, weight);
  *this = std::move(scaled);
}

void Evidence::fade(int64_t now_ns, int64_t half_life_ns) {
  if (now_ns - faded_ns < half_life_ns) return;
  scale(std::exp2(-static_cast<double>(now_ns - faded_ns) / static_cast<double>(half_life_ns)));
  faded_ns = now_ns;
}

// The statistic is the most by which any one part of the visits has too many samples or too few.
double worth_of_phases(std::vector<double> phases, double share_asleep) {
  std::ranges::sort(phases);
  const auto count = static_cast<double>(phases.size());
  double ahead = 0;
  double behind = 0;
  for (double before = 0; const double phase : phases) {
    behind = std::max(behind, phase - before / count);
    ahead = std::max(ahead, ++before / count - phase);
  }
  const double unevenness = (ahead + behind - share_asleep) * std::sqrt(count);
  return unevenness > kMostUnevenness ? std::pow(kUsualUnevenness / unevenness, 2) : 1;
}

double Profile::share_asleep() const { return sum_of(of_nature(shares, {Nature::kOffProcessor})); }

double Profile::most_asleep_ns(double ns, double visits) const {
  const double beyond_ns = ns - visits * visit_ns * (1 - share_asleep());
  const double error_ns = visits * visit_ns * 0.5 / std::sqrt(samples + 1);
  return beyond_ns > kChanceErrors * error_ns ? beyond_ns : 0;
}

Profile Profile::of(const Evidence& evidence, const Profile* usual) {
  const double samples = evidence.expected;
  if (!(samples > 0)) return {};
  Profile profile{.visit_ns = evidence.visit_ns(),
                  .paced_ns = samples / evidence.paced,
                  .asleep_ns = evidence.asleep / evidence.visits};
  const double shortfall = std::max(samples - sum_of(evidence.running), 0.0);
  double slept = evidence.slept();
  ByName places = evidence.blocked;
  // Samples also fall short by chance. So sleep needs a witness: the agent has seen it, it is usual
  // here, the shortfall is beyond chance, or the visits have grown as the process's sleep has.
  if (sum_of(places) < kFewestSamples) {
    profile.doubt.unnamed = slept / samples;
    places = usual != nullptr
                 ? of_nature(usual->shares, {Nature::kOffProcessor, Nature::kIdleThreads})
                 : ByName{};
    if (const double most = 2 * sum_of(places) * samples; slept > most) {
      const double grown_ns = usual == nullptr ? 0
                                               : std::min(profile.visit_ns - usual->visit_ns,
                                                          profile.asleep_ns - usual->asleep_ns);
      const bool is_sure = shortfall > kChanceErrors * std::sqrt(samples - evidence.certain + 1);
      if (grown_ns > kAlike * profile.visit_ns || is_sure) places.clear();
      if (!is_sure) slept = std::min(slept, std::max(most, grown_ns * evidence.visits));
    }
  }
  const double missing = shortfall > kChanceErrors * std::sqrt(samples) ? shortfall : slept;
  const auto is_used = [](const auto& place) { return place.second > 0; };
  ByName known = usual != nullptr ? of_nature(usual->shares, {Nature::kOffProcessor}) : ByName{};
  add_to(known, places, 1);
  const bool has_several = std::ranges::count_if(known, is_used) > 1;
  ByName counts = evidence.running;
  if (missing > 0) add_to(counts, normalised(std::move(places)), missing);
  profile.samples = sum_of(counts) + 1e-9;
  // Only peeks divide sleep among several places, and they are far fewer than the samples it lacks.
  if (const double peeks = sum_of(evidence.blocked); has_several && peeks >= kFewestSamples)
    profile.samples *= std::min(peeks / missing, 1.0);
  profile.shares = normalised(std::move(counts));
  return profile;
}

Profile Profile::alone(const Evidence& evidence) {
  Profile profile = of(evidence);
  if (profile.samples < kFewestSamples) profile.shares = all_in(nullptr);
  profile.doubt = {0, std::max(profile.samples < kSamplesOfSearch ? profile.doubt.unnamed : 0,
                               std::min(1.0, 0.5 / std::sqrt(profile.samples)))};
  return profile;
}

// An excess is more of the same only if samples rule out each single name, or the process's other
// stretches have grown alike. What the evidence leaves open stays unexplained.
Verdict judge(const Profile& usual, const Profile& seen, double lasted_ns) {
  if (usual.visit_ns == 0 || seen.visit_ns == 0) return {};
  const double excess = 1 - usual.visit_ns / seen.visit_ns;
  Verdict verdict{find_changes(usual, seen, excess)};
  const bool is_paced = std::abs(1 - usual.paced_ns / seen.paced_ns) < std::abs(excess) / 2;
  const double weight = is_paced ? kDoubtOfPaced : 1;
  verdict.doubt.error = weight * std::min(std::abs(excess), 0.5 / std::sqrt(seen.samples));
  if (value_of(verdict.changes, nullptr) > 0) verdict.doubt.unnamed = seen.doubt.unnamed;
  if (std::abs(excess) < kSlightExcess || !verdict.changes.empty()) return verdict;

  const bool is_slight = std::abs(excess) * lasted_ns < kSlightExcessNs;
  const double nats_of_alike = is_paced || is_slight ? kLikelyNats + kLeadNats : 0;
  const ByName holders = nats_of_holders(usual, seen, excess);
  double best_nats = nats_of_alike;
  for (const auto& [name, nats] : holders) best_nats = std::max(best_nats, nats);
  const ByName parts = excess > 0 ? sure_parts(holders, usual, nats_of_alike, best_nats - kLeadNats)
                                  : likely_parts(holders, usual, nats_of_alike, best_nats);
  if (parts != usual.shares) add_to(verdict.changes, parts, excess);

  double best_of_holders = 0;
  for (const auto& [name, nats] : holders) best_of_holders = std::max(best_of_holders, nats);
  for (const auto& [name, nats] : holders) {
    if (nats < best_of_holders - kLikelyNats) continue;
    const double at_stake = std::abs(excess) * (1 - (name != nullptr ? value_of(parts, name) : 0));
    verdict.doubt.unnamed = std::max(verdict.doubt.unnamed, (nats > 1 ? 1 : weight) * at_stake);
  }
  return verdict;
}

double share_of_moved_sleep(const Profile& usual, const Evidence& so_far, const Evidence& later) {
  const auto asleep = [](const ByName& places) {
    return of_nature(places, {Nature::kOffProcessor, Nature::kInGpuLibrary});
  };
  ByName known = asleep(so_far.blocked);
  if (sum_of(known) < kFewestSamples) add_to(known, asleep(usual.shares), 1);
  double elsewhere = 0;
  for (const auto& [place, peeks] : asleep(later.checked))
    elsewhere += value_of(known, place) > 0 ? 0 : peeks;
  return sum_of(known) > 0 && elsewhere >= 1 ? elsewhere / sum_of(later.checked) : 0;
}

bool may_hold(const ByName& changes, const Profile& usual, const Profile& seen) {
  return std::ranges::all_of(changes, [&](const auto& change) {
    const double was = value_of(usual.shares, change.first);
    const double story = was * usual.visit_ns / seen.visit_ns + change.second;
    const double most = value_of(seen.shares, change.first) + value_of(seen.shares, nullptr);
    return change.first != nullptr && nats_for(story, was, most, usual, seen) > -kFaintNats;
  });
}

Profile changed(const Profile& usual, const Profile& seen, const ByName& changes) {
  Profile profile = seen;
  profile.samples = std::max(usual.samples, seen.samples);
  profile.shares = changes;
  const double scale = usual.visit_ns / seen.visit_ns;
  add_to(profile.shares, usual.shares, scale);
  // What is left over is the error of the changes' samples, or else that of all the rest.
  const double left = 1 - sum_of(profile.shares);
  ByName variances = changes;
  for (auto& [name, variance] : variances)
    variance = std::max(profile.shares[name] * (1 - profile.shares[name]), 0.0) / seen.samples;
  const double of_rest = kPaceError * kPaceError + scale * scale * 0.25 / usual.samples;
  if (std::abs(left) < kChanceErrors * std::sqrt(sum_of(variances) + of_rest)) {
    add_to(profile.shares, variances, left / (sum_of(variances) + of_rest));
  } else if (left > 0 && !changes.empty()) {
    profile.shares[nullptr] += left;
  } else if (!changes.empty()) {
    // Functions that have surely grown take the place of many that are too small to be missed.
    double rest = 0;
    for (const auto& [name, share] : profile.shares) rest += changes.contains(name) ? 0 : share;
    for (auto& [name, share] : profile.shares)
      share *= changes.contains(name) ? 1 : rest > -left ? 1 + left / rest : 0;
  }
  for (auto& [name, share] : profile.shares) share = std::max(share, 0.0);
  profile.shares = normalised(std::move(profile.shares));
  return profile;
}

// The main thread's wait for the others goes to the functions in which those spent more than it
// did. Then what a function took beyond the mean of all threads is its idle part.
void count_idle_threads(ByName& shares, const Evidence& team, Names& names) {
  const double others = team.threads - 1;
  const double samples = team.expected;
  if (const double beside = sum_of(team.beside); 2 * team.held > std::max(beside, kFewestSamples)) {
    const ByName waits = of_nature(shares, {Nature::kIdleThreads});
    add_to(shares, waits, -1);
    return add_to(shares, team.beside, sum_of(waits) / beside);
  }
  ByName own;
  for (const auto& [name, share] : shares) own[whole_of(name)] += share * samples;
  ByName lags;
  for (const auto& [name, count] : team.beside) {
    const double lag = count - others * own[name];
    lags[name] = lag > kChanceErrors * std::sqrt(count) ? lag / samples : 0;
  }
  const ByName waits = of_nature(shares, {Nature::kIdleThreads});
  const double wait_for_lag = 2 * sum_of(lags) > sum_of(waits) ? sum_of(waits) / sum_of(lags) : 0;
  if (wait_for_lag > 0) add_to(shares, waits, -1);

  for (const auto& [name, count] : team.beside) {
    const double lasted = own[name] + wait_for_lag * lags[name] * samples;
    // A main thread that only hands the work out is none of the team.
    const double mean = (own[name] + count) / (own[name] > 0 ? team.threads : others);
    const bool is_uneven =
        count >= kFewestSamples && lasted - mean > kChanceErrors * std::sqrt(mean);
    const double worked = is_uneven ? mean : lasted;
    for (auto& [part, share] : shares)
      share *= whole_of(part) == name && own[name] > 0 ? worked / own[name] : 1;
    if (own[name] == 0) shares[name] = worked / samples;
    if (is_uneven) shares[names.part_of(*name, Nature::kIdleThreads)] += (lasted - mean) / samples;
  }
}

}  // namespace laggard::paths
