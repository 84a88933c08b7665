#include "codec/encode/arrival_fit.h"

namespace laggard::codec {
namespace {

constexpr float kQuietNoise = 0.3F;  // In units. Less seldom crosses the bound.
constexpr float kPassedOn = 0.8F;    // Later arrivals can still make up for the rest of an error.
// About what an arrival of one step costs, and each step more.
constexpr float kEpochBits = 12;
constexpr float kWindowBits = 5;
constexpr float kBitsForAStep = 2;
// A window's step in sixteenths of a unit, without noise and for each unit of it.
constexpr float kQuietWindowStep = 11;
constexpr float kWindowStepForNoise = 7.2F;
constexpr float kLargestErrorUnits = 3;  // A larger error in one window is no guide to its epoch.
// The weights of who truly waited for whom, and of whom a reader believes to have.
constexpr float kEpochByTruth = 0.1F;
constexpr float kEpochByBelief = 0.9F;
constexpr float kWindowByTruth = 0.36F;
constexpr float kWindowByBelief = 0.7F;
constexpr float kUncountedShare = 0.2F;  // Of a wait's price, once its corrections are counted.
constexpr float kNearMissReach = 1.4F;   // An error just short of half a step is tried too.
constexpr float kTrustInSurcharges = 0.76F;
// A correction costs a share of the logarithm of its rarity, and more for each further stride.
constexpr float kCorrectionCost = 0.8F;
constexpr float kCorrectionOdds = 1.5F;
constexpr float kFurtherStrideCost = 0.7F;
constexpr float kEdgeSharpness =
    2.5F;  // Offsets are still to come, so the bound's edge is blurred.

thread_local Lines traces;
thread_local Lines scratch;
enum { kLatest, kBelieved, kSteps, kMoves, kSavings, kSecond, kError, kCost, kScratchLines };

void add_true_values(const Pass& pass, const TileSource& source, size_t window,
                     std::span<const size_t> regions, Line clock) {
  const Tile& tile = pass.tile;
  std::vector<Term> terms;
  for (const size_t region : regions) {
    const LineFacts& line = tile.frame.line(window, region);
    if (line.live()) terms.push_back({1, source.capped(window, region)});
    for (const auto [rank, ns] : tile.tallies.at(window, region).slowest()) {
      if (tile.ranks.contains(rank)) clock[rank - tile.ranks.first] += ns - line.ceiling_ns;
    }
  }
  add_terms(clock, terms);
}

// `after` is the influence of each rank's clock once the wait is over. A rank that waits passes
// that, and the price of its own wait, to the rank that it waited for.
void pass_back(ConstLine clock, const Phase& phase, float price, ConstLine after, Line before) {
  const Line latest = scratch[kLatest];
  if (phase.waits_for_all(clock.size())) {
    std::ranges::fill(before, price);
    return;
  }
  find_latest(clock, phase, 0, latest);
  const float team = phase.distances.empty() ? phase.team.count - 1 : 0;
  fill(before, [=](size_t i) {
    const float own = kPassedOn * after[i];
    return latest[i] == clock[i] ? own + team * (price + own) : price;
  });
  for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
    const float passed = price + kPassedOn * after[other];
    before[rank] += latest[other] == clock[rank] ? passed : 0;
  });
}

float mean_difference(ConstLine a, ConstLine b) {
  return sum_lanes(a.size(), [=](size_t i) { return a[i] - b[i]; }) / a.size();
}

float whole_steps(float steps) { return nearest(between(steps, -0x1p21F, 0x1p21F)); }

void collect(ConstLine steps, Symbols& arrivals) {
  for_lanes_where(
      steps.size(), [=](size_t i) { return steps[i] != 0; },
      [&](uint32_t at) {
        arrivals.push_back({at, static_cast<int64_t>(steps[at])});
      });
}

}  // namespace

ArrivalFit::ArrivalFit(const Pass& pass, const TileSource& source, std::span<const Phase> phases)
    : pass_(pass), source_(source), phases_(phases), stages_(phases.size()) {
  if (phases.empty() || (phases[0].waits_for_all(pass.ranks()) && phases.size() == 1)) return;
  traces.reshape(2 * (phases.size() + 1) * pass.tile.frame.windows(), pass.ranks());
  scratch.reshape(kScratchLines, pass.ranks());
  Price later;
  for (size_t phase = phases.size(); phase-- > 0;) {
    const float unit_ns = pass.tile.frame.region(phases[phase].wait).unit_ns;
    const Price price = price_of(source.noise(phases[phase].wait));
    later = {later.per_window + price.per_window, later.per_epoch + price.per_epoch};
    stages_[phase] = {price.typical() / kTypicalEpoch / (unit_ns * unit_ns),
                      later.of(kTypicalEpoch, 0) / later.typical()};
  }
  for (size_t window = 0; window < pass.tile.frame.windows(); ++window) trace(window);
}

Line ArrivalFit::truth(size_t phase, size_t window) {
  return traces[2 * (phase * pass_.tile.frame.windows() + window)];
}

Line ArrivalFit::influence(size_t phase, size_t window) {
  return traces[2 * (phase * pass_.tile.frame.windows() + window) + 1];
}

void ArrivalFit::trace(size_t window) {
  const Line clock = influence(phases_.size(), window);
  std::ranges::fill(clock, 0);
  for (size_t phase = 0; phase < phases_.size(); ++phase) {
    add_true_values(pass_, source_, window, phases_[phase].members, clock);
    std::ranges::copy(clock, truth(phase, window).begin());
    add_true_values(pass_, source_, window, {&phases_[phase].wait, 1}, clock);
  }
  std::ranges::fill(clock, 0);
  for (size_t phase = phases_.size(); phase-- > 0;) {
    pass_back(truth(phase, window), phases_[phase], stages_[phase].price,
              influence(phase + 1, window), influence(phase, window));
  }
}

int ArrivalFit::window_step(size_t phase) const {
  const auto noise = [&](const Phase& one) { return source_.noise(one.wait); };
  const auto is_quiet = [&](const Phase& one) { return noise(one) < kQuietNoise; };
  if (std::ranges::all_of(phases_.subspan(phase), is_quiet)) return 0;
  return static_cast<int>(kQuietWindowStep +
                          kWindowStepForNoise * lesser(noise(phases_[phase]), 2));
}

// Who waits for whom is weighed both as it was and as a reader believes it to be.
void ArrivalFit::choose_for_epoch(size_t phase, WindowSet epoch, float step_ns, Symbols& arrivals) {
  const Line believed = scratch[kBelieved];
  const Line weight = scratch[kCost];
  const Line error = scratch[kError];
  const float limit_ns = kLargestErrorUnits * pass_.tile.frame.region(phases_[phase].wait).unit_ns;
  pass_back(pass_.planes.clocks[first_of(epoch)], phases_[phase], stages_[phase].price,
            influence(phase + 1, first_of(epoch)), believed);
  std::ranges::fill(weight, 1e-30F);
  std::ranges::fill(error, 0);
  for (WindowSet rest = epoch; rest != 0; rest &= rest - 1) {
    const ConstLine real = truth(phase, first_of(rest));
    const ConstLine real_weight = influence(phase, first_of(rest));
    const ConstLine clock = pass_.planes.clocks[first_of(rest)];
    const float mean_ns = mean_difference(real, clock);
    for_lanes(clock.size(), [=](size_t i) {
      const float both = kEpochByTruth * real_weight[i] + kEpochByBelief * believed[i];
      weight[i] += both;
      error[i] += both * between(real[i] - clock[i] - mean_ns, -limit_ns, limit_ns);
    });
  }
  const float each_window = stages_[phase].window_share;
  const float share = each_window + (1 - each_window) * kTypicalEpoch / std::popcount(epoch);
  fill(error, [=](size_t i) {
    const float wanted = error[i] / (weight[i] * step_ns);
    const float given = whole_steps(wanted);
    const float saved = given * (2 * wanted - given) * step_ns * step_ns * weight[i] * share;
    return saved > kEpochBits + kBitsForAStep * (std::abs(given) - 1) ? given : 0;
  });
  collect(error, arrivals);
}

// The bits of corrections to this phase's own wait that moving each clock alone would save.
void ArrivalFit::count_savings(const Phase& phase, size_t window, ConstLine moves, Line savings) {
  const ConstLine clock = pass_.planes.clocks[window];
  const Line latest = scratch[kLatest];
  const Line second = scratch[kSecond];
  const Line error = scratch[kError];
  const Line cost = scratch[kCost];
  predict_phase(pass_.tile, phase, window, clock, error);
  const ConstLine wait = source_.capped(window, phase.wait);
  const float per_tolerance = 1.0F / (pass_.tile.frame.line(window, phase.wait).tolerance_ns + 1);
  const auto cost_of = [=](float error_ns) {
    const float size = std::abs(error_ns) * per_tolerance;
    return between(0.5F + (size - 1) * kEdgeSharpness, 0, 1) +
           between(size - 2, 0, 6) * kFurtherStrideCost;
  };
  for_lanes(clock.size(), [=](size_t i) {
    error[i] = wait[i] - error[i];
    cost[i] = cost_of(error[i]);
    latest[i] = clock[i];
    second[i] = -0x1p100F;
  });
  for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
    second[rank] = greater(second[rank], lesser(latest[rank], clock[other]));
    latest[rank] = greater(latest[rank], clock[other]);
  });
  const float bits =
      kCorrectionCost * std::log2(1 + kCorrectionOdds * clock.size() / (sum(cost) + 1));
  const auto delay = [=](size_t rank, size_t other) {
    const float runner_up = second[other];
    const float rest = latest[other] == clock[rank] ? runner_up : latest[other];
    return greater(rest, clock[rank] + moves[rank]) - latest[other];
  };
  for_lanes(clock.size(), [=](size_t i) {
    savings[i] += bits * (cost[i] - cost_of(error[i] - delay(i, i) + moves[i]));
  });
  for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
    savings[rank] += bits * (cost[other] - cost_of(error[other] - delay(rank, other)));
  });
}

// Savings in later waits come from the influence; those in a wait for neighbours are counted.
void ArrivalFit::choose_for_window(size_t phase, size_t window, float step_ns, ConstLine surcharges,
                                   Symbols& arrivals) {
  const Phase& own = phases_[phase];
  if (!pass_.tile.frame.line(window, own.wait).live()) return;
  const ConstLine clock = pass_.planes.clocks[window];
  const ConstLine real = truth(phase, window);
  const ConstLine real_weight = influence(phase, window);
  const Line believed = scratch[kBelieved];
  const Line steps = scratch[kSteps];
  const Line moves = scratch[kMoves];
  const Line savings = scratch[kSavings];
  const bool counted = !own.distances.empty();
  pass_back(clock, own, stages_[phase].price * (counted ? kUncountedShare : 1),
            influence(phase + 1, window), believed);
  const float mean_ns = mean_difference(real, clock);
  const float by_truth = stages_[phase].window_share * kWindowByTruth;
  const float by_belief = stages_[phase].window_share * kWindowByBelief;
  for_lanes(clock.size(), [=](size_t i) {
    const float error_ns = real[i] - clock[i] - mean_ns;
    const float wanted = error_ns / step_ns;
    steps[i] = whole_steps(std::abs(wanted) < 1 ? kNearMissReach * wanted : wanted);
    moves[i] = steps[i] * step_ns;
    savings[i] = moves[i] * (2 * error_ns - moves[i]) *
                 (by_truth * real_weight[i] + by_belief * believed[i]);
  });
  if (counted) count_savings(own, window, moves, savings);
  const float trust = surcharges.empty() ? 0 : kTrustInSurcharges;
  if (surcharges.empty()) surcharges = moves;
  fill(steps, [=](size_t i) {
    const float cost = kWindowBits + trust * (surcharges[i] - kWindowBits) +
                       kBitsForAStep * (std::abs(steps[i]) - 1);
    return savings[i] > cost ? steps[i] : 0;
  });
  collect(steps, arrivals);
}

}  // namespace laggard::codec
