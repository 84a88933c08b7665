// A visit's length is measured, and only its division is sampled. So a profile is the usual one
// until samples show otherwise, and what they show to have grown gets the measured excess.
#include "paths/evidence.h"

#include <algorithm>
#include <cmath>

namespace laggard::paths {
namespace {

// Fewer samples than this name nothing.
constexpr double kFewestSamples = 3;
// In standard errors. A host makes thousands of such tests in a minute.
constexpr double kBeyondChance = 4;
constexpr double kLikely = 3;
// A smaller excess is spread over all names, since it would take minutes of samples to place.
constexpr double kSmallestUnproven = 0.06;

double sum_of(const ByName& values) {
  double sum = 0;
  for (const auto& [name, value] : values) sum += value;
  return sum;
}

double value_of(const ByName& values, Name* name) {
  const auto found = values.find(name);
  return found == values.end() ? 0 : found->second;
}

void add_to(ByName& sum, const ByName& more, double weight) {
  for (const auto& [name, value] : more) sum[name] += weight * value;
}

ByName normalised(ByName values) {
  const double sum = sum_of(values);
  if (!(sum > 0)) return {{nullptr, 1}};
  for (auto& [name, value] : values) value /= sum;
  return values;
}

bool is_idle(const Name* name) {
  return name != nullptr && name->region.nature == Nature::kIdleThreads;
}

// The main thread's wait for the others goes to the functions in which those spent more than it
// did. Then what a function took beyond the mean of all threads is its idle part.
void count_idle_threads(ByName& main, const Evidence& evidence, Names& names) {
  const double others = evidence.threads - 1;
  double idle = 0;
  for (const auto& [name, count] : main) idle += is_idle(name) ? count : 0;
  ByName lags;
  for (const auto& [name, count] : evidence.beside) {
    const double lag = count - others * value_of(main, name);
    if (lag > kLikely * std::sqrt(count + others * others * value_of(main, name))) lags[name] = lag;
  }
  const double explained = std::min(idle, sum_of(lags));
  for (auto& [name, count] : main) count *= is_idle(name) && idle > 0 ? 1 - explained / idle : 1;

  for (const auto& [name, count] : evidence.beside) {
    const double own = value_of(main, name);
    const double lasted = own + (lags.contains(name) ? explained * lags[name] / sum_of(lags) : 0);
    // A main thread that only hands the work out is none of the team.
    const double mean = (own + count) / (own > 0 ? evidence.threads : others);
    const bool is_uneven = count >= kFewestSamples && lasted - mean > kLikely * std::sqrt(lasted);
    if (lasted > 0) main[name] = is_uneven ? mean : lasted;
    if (is_uneven) main[names.part_of(*name, Nature::kIdleThreads)] += lasted - mean;
  }
}

// Samples also fall short by chance.
double missing_samples(const Evidence& evidence) {
  const double missing = evidence.expected - sum_of(evidence.running);
  return missing > kLikely * std::sqrt(evidence.expected)
             ? missing
             : std::clamp(missing, 0.0, evidence.asleep);
}

// How much of `seen`'s visit is left when it holds a usual one and what has departed.
double left_over(const Profile& usual, const Profile& seen, const ByName& departed) {
  return 1 - usual.visit_ns / seen.visit_ns - sum_of(departed);
}

// The samples of the departed names are that far off by chance, where the visit's length is exact.
bool departed_hold_it(double left, const Profile& seen, const ByName& departed) {
  return !departed.empty() && std::abs(left) < kLikely * std::sqrt(0.25 / (seen.samples + 1));
}

}  // namespace

void Evidence::add(const Evidence& other, double weight) {
  add_to(running, other.running, weight);
  add_to(by_caller, other.by_caller, weight);
  add_to(beside, other.beside, weight);
  add_to(blocked, other.blocked, weight);
  threads = std::max(threads, other.threads);
  expected += weight * other.expected;
  asleep += weight * other.asleep;
  visits += weight * other.visits;
}

ByName Evidence::shares(Names& names) const {
  ByName counts;
  for (const auto& [name, count] : running)
    counts[count >= kFewestSamples ? name : nullptr] += count;
  const double missing = missing_samples(*this);
  ByName places;
  for (const auto& [name, count] : blocked)
    places[count >= kFewestSamples ? name : nullptr] += count;
  if (missing > 0) add_to(counts, normalised(std::move(places)), missing);
  if (threads > 1) count_idle_threads(counts, *this, names);
  return normalised(std::move(counts));
}

double FadingEvidence::fade(int64_t now_ns, int64_t half_life_ns) {
  if (now_ns - halved_ns < half_life_ns) return 1;
  const double kept =
      std::exp2(static_cast<double>(halved_ns - now_ns) / static_cast<double>(half_life_ns));
  FadingEvidence faded{{}, now_ns};
  faded.add(*this, kept);
  *this = std::move(faded);
  return kept;
}

Profile Profile::of(const Evidence& evidence, Names& names) {
  if (!(evidence.expected > 0)) return {{{nullptr, 1}}};
  const double shortfall =
      1 - (sum_of(evidence.running) + missing_samples(evidence)) / evidence.expected;
  return {evidence.shares(names), evidence.visit_ns(), evidence.expected, shortfall};
}

double Profile::unexplained() const { return value_of(shares, nullptr); }

ByName departures(const Profile& usual, const Profile& seen) {
  if (usual.visit_ns == 0 || seen.visit_ns == 0) return {};
  const double scale = usual.visit_ns / seen.visit_ns;
  ByName differences = seen.shares;
  add_to(differences, usual.shares, -scale);
  ByName departed;
  for (const auto& [name, difference] : differences) {
    const double share = std::clamp(value_of(seen.shares, name) - difference / 2, 0.0, 1.0);
    const double variance = (share * (1 - share) + 1 / seen.samples) / seen.samples;
    // What is missing must not pass for a gain of the rest.
    const double sure_gain =
        difference - value_of(seen.shares, name) * std::max(seen.shortfall, 0.0);
    if (std::max(name != nullptr ? sure_gain : 0, -difference) >
        kBeyondChance * std::sqrt(variance))
      departed[name] = difference;
  }
  return departed;
}

// The excess is more of the same only if samples rule out each name that could hold it alone.
double unproven_share(const Profile& usual, const Profile& seen, const ByName& departed) {
  if (usual.visit_ns == 0 || seen.visit_ns == 0) return 0;
  const double left = left_over(usual, seen, departed);
  const double scale = usual.visit_ns / seen.visit_ns;
  const auto could_hold_it = [&](double share, double usual_share) {
    const double with_it = std::clamp(usual_share + left, 0.0, 1.0);
    const bool matters = left * (1 - usual_share / scale) > kSmallestUnproven;
    return matters && with_it - share < kLikely * std::sqrt(with_it * (1 - with_it) / seen.samples);
  };
  const double unseen = seen.unexplained() + seen.shortfall;
  if (unseen - usual.unexplained() * scale < left / 2 && departed_hold_it(left, seen, departed))
    return 0;
  const bool is_unproven =
      could_hold_it(unseen, usual.unexplained() * scale) ||
      std::ranges::any_of(seen.shares, [&](const auto& entry) {
        return could_hold_it(entry.second, value_of(usual.shares, entry.first) * scale +
                                               value_of(departed, entry.first));
      });
  return is_unproven ? left : 0;
}

Profile refine(const Profile& usual, const Profile& seen, const ByName& departed) {
  if (usual.visit_ns == 0 || seen.visit_ns == 0) return usual;
  ByName shares;
  add_to(shares, usual.shares, usual.visit_ns / seen.visit_ns);
  add_to(shares, departed, 1);
  const double left = left_over(usual, seen, departed);
  if (const double unproven = unproven_share(usual, seen, departed); unproven > 0) {
    shares[nullptr] += unproven;
  } else if (departed_hold_it(left, seen, departed)) {
    ByName sizes = departed;
    for (auto& [name, size] : sizes) size = std::abs(size);
    add_to(shares, normalised(std::move(sizes)), left);
  }
  for (auto& [name, share] : shares) share = std::max(share, 0.0);
  return {normalised(std::move(shares)), seen.visit_ns, seen.samples};
}

}  // namespace laggard::paths
