// The encoder's search for a tile's phases: which regions come before each wait, and which ranks it
// waits for. All of it is learned from a few windows.
#include <cmath>

#include "codec/decode/v2/partners.h"
#include "codec/encode/fits.h"
#include "model/check.h"

namespace laggard::codec {
namespace {

constexpr size_t kSamples = 3;  // Adjacent, so that a region of every third step is among them.
constexpr uint32_t kFewestRanks = 32;
constexpr uint32_t kFarthest = 512;
constexpr int kMostFailures = 3;
// The error that a phase leaves, as a share of its wait's spread. Under the first its partners are
// settled. Over the second the factors serve better, since they can follow the wait's own runs of
// ranks.
constexpr float kGoodFit = 0.2F;
constexpr float kUsableFit = 0.4F;
constexpr float kLeastSpreadUnits = 0.2F;  // A wait that varies less needs no prediction.
constexpr float kSoftnessForNoise = 6.5F;
constexpr float kLeastGainOfADistance = 0.08F;  // Of what is still unexplained.
constexpr float kHopelessFit = 0.9F;            // No search for other partners follows this.
// The most that a cut's gap may be, to show a graph and to add to one.
constexpr float kGapOfAGraph = 0.86F;
constexpr float kGapOfAFurtherPhase = 0.99F;

void remove_mean(Line line) {
  const float mean = sum(line) / line.size();
  for_lanes(line.size(), [=](size_t i) { line[i] -= mean; });
}

class PhaseSearch {
 public:
  PhaseSearch(const Tile& tile, const TileSource& source)
      : tile_(tile), source_(source), samples_(std::min(kSamples, tile.frame.windows())) {
    const size_t regions = tile.frame.regions();
    lines_.reshape((regions + 1) * samples_ + 2, tile.ranks.count);
    const size_t first = (tile.frame.windows() - samples_) / 2;
    for (size_t sample = 0; sample < samples_; ++sample) {
      for (size_t region = 0; region < regions; ++region) {
        const auto exact = source.exact(first + sample, region);
        const Line line = values(sample, region);
        for_lanes(line.size(), [=](size_t i) { line[i] = exact[i] * 1e-6F; });
        remove_mean(line);
      }
      std::ranges::fill(clock(sample), 0);
    }
  }

  std::vector<Phase> run() {
    std::vector<size_t> waits;
    for (size_t region = 0; region < tile_.frame.regions(); ++region) {
      (tile_.shape.regions[region].kind == RegionKind::kWork ? unplaced_ : waits).push_back(region);
    }
    std::vector<Phase> phases;
    int failures = 0;
    for (const size_t wait : waits) {
      if (phases.size() == kMaxPhases || failures == kMostFailures) break;
      if (tile_.frame.region(wait).live_windows.empty()) continue;
      phase_.wait = wait;
      phase_.team = {0, tile_.ranks.count};
      if (spread_ms() * 1e6F < kLeastSpreadUnits * tile_.frame.region(wait).unit_ns) continue;
      if (!fit(failures == 0)) {
        keep_first(0);
        ++failures;
        continue;
      }
      phases.push_back(phase_);
      advance(wait, 1);
      placed_.insert(placed_.end(), phase_.members.begin(), phase_.members.end());
      placed_.push_back(wait);
      phase_.members.clear();
      if (!phase_.distances.empty()) known_distances_ = phase_.distances;
    }
    // No region is lost, or in two phases.
    LAGGARD_CHECK(placed_.size() + unplaced_.size() + waits.size() ==
                  tile_.frame.regions() + phases.size());
    return phases;
  }

 private:
  Line values(size_t sample, size_t region) { return lines_[2 + (region + 1) * samples_ + sample]; }
  Line clock(size_t sample) { return lines_[2 + sample]; }

  void advance(size_t region, float sign) {
    for (size_t sample = 0; sample < samples_; ++sample) {
      add_scaled(clock(sample), sign, values(sample, region));
    }
  }

  // The phase's members and the unplaced regions form one list, cut after `count`.
  void keep_first(size_t count) {
    while (phase_.members.size() > count) {
      advance(phase_.members.back(), -1);
      unplaced_.insert(unplaced_.begin(), phase_.members.back());
      phase_.members.pop_back();
    }
    while (phase_.members.size() < count && !unplaced_.empty()) {
      advance(unplaced_.front(), 1);
      phase_.members.push_back(unplaced_.front());
      unplaced_.erase(unplaced_.begin());
    }
  }

  float spread_ms() { return misfit(0); }

  // The mean absolute error, which a few ranks with neighbours in other tiles do not sway.
  float misfit(float weight = 1) {
    float total = 0;
    const Line predicted = lines_[0];
    for (size_t sample = 0; sample < samples_; ++sample) {
      predict_wait(clock(sample), phase_, 0, predicted);
      const ConstLine wait = values(sample, phase_.wait);
      const float mean = sum(predicted) / wait.size();
      total += sum_lanes(wait.size(), [=](size_t i) {
        return std::abs(wait[i] - weight * (predicted[i] - mean));
      });
    }
    return total / (samples_ * tile_.ranks.count);
  }

  // Recorders list regions in the order in which they first ran, so a phase ends at some cut.
  float choose_cut() {
    keep_first(0);
    float least = misfit();
    size_t best = 0;
    while (!unplaced_.empty()) {
      keep_first(phase_.members.size() + 1);
      const float error = misfit();
      if (error < least) std::tie(least, best) = std::pair(error, phase_.members.size());
    }
    keep_first(best);
    return least;
  }

  // How much of the wait these latest arrivals explain at the best scale, so that neighbours can be
  // found before the members are right.
  float explained(ConstLine latest) {
    const ConstLine own = clock(0);
    const ConstLine wait = values(0, phase_.wait);
    const size_t ranks = own.size();
    const float mean = sum_lanes(ranks, [=](size_t i) { return latest[i] - own[i]; }) / ranks;
    const float product =
        sum_lanes(ranks, [=](size_t i) { return (latest[i] - own[i]) * wait[i]; });
    const float squares = sum_lanes(
        ranks, [=](size_t i) { return (latest[i] - own[i] - mean) * (latest[i] - own[i] - mean); });
    return product > 0 ? product / squares * product : 0;
  }

  // Adds the distance that explains most, for as long as one explains a good part of what is left.
  void choose_distances() {
    const Line latest = lines_[0];
    const Line trial = lines_[1];
    const ConstLine own = clock(0);
    const uint32_t ranks = tile_.ranks.count;
    const float whole = dot(values(0, phase_.wait), values(0, phase_.wait));
    std::ranges::copy(own, latest.begin());
    phase_.distances.clear();
    Phase probe;
    for (float most = 0; phase_.distances.size() < kMaxDistances;) {
      uint32_t best = 0;
      most += kLeastGainOfADistance * (whole - most);
      for (uint32_t distance = 1; distance <= std::min(kFarthest, ranks / 2); ++distance) {
        probe.distances = {distance};
        std::ranges::copy(latest, trial.begin());
        for_neighbours(probe, ranks, [=](size_t rank, size_t other) {
          trial[rank] = greater(trial[rank], own[other]);
        });
        const float score = explained(trial);
        if (score > most) std::tie(most, best) = std::pair(score, distance);
      }
      if (best == 0) break;
      phase_.distances.push_back(best);
      find_latest(own, phase_, 0, latest);
    }
    std::ranges::sort(phase_.distances);
  }

  // Teams are runs of equally many ranks, counted from rank 0.
  void choose_team() {
    const uint32_t ranks = tile_.ranks.count;
    const Line latest = lines_[0];
    RankRange best{0, ranks};
    float most = 0;
    for (uint32_t size = 2; size <= std::min(kFarthest, ranks / 2); ++size) {
      if (tile_.shape.tiling.ranks % size != 0) continue;
      phase_.team = {(size - tile_.ranks.first % size) % size, size};
      find_latest(clock(0), phase_, 0, latest);
      const float score = explained(latest);
      if (score > most) std::tie(most, best) = std::pair(score, phase_.team);
    }
    phase_.team = best;
  }

  // Tries the last wait's neighbours, all ranks, teams and new neighbours, until one fits well.
  void choose_partners(float spread) {
    const float good = kGoodFit * spread;
    Phase best;
    float least = INFINITY;
    const auto consider = [&] {
      const float error = choose_cut();
      if (error < least) std::tie(least, best) = std::pair(error, phase_);
    };
    phase_.distances = known_distances_;
    if (!known_distances_.empty()) consider();
    phase_.distances.clear();
    if (least > good) {  // A large team is much like all ranks, so both are always compared.
      consider();
      if (phase_.members.empty()) keep_first(1);
      choose_team();
      consider();
    }
    if (least > good && !on_graph_) {
      if (phase_.members.empty()) keep_first(1);
      choose_distances();
      if (!phase_.distances.empty()) consider();
    }
    phase_.distances = best.distances;
    phase_.team = best.team;
  }

  // A wait that was left out is missing from the clock, so a later one must fit all the better.
  bool fit(bool whole_clock) {
    const float spread = spread_ms();
    choose_partners(spread);
    const float least = choose_cut();
    phase_.softness = static_cast<int>(
        lesser(kSoftnessForNoise * source_.noise(phase_.wait) + 0.5F, kMaxSoftness));
    if (least < kGoodFit * spread) return true;
    // A wait for any partners mirrors the rank's own clock. Without that, arrivals meet by chance.
    if (!whole_clock || (!on_graph_ && least > kHopelessFit * spread)) return false;
    const bool usable = least < kUsableFit * spread;
    return (usable && phase_.distances.empty()) || fit_graph_phase() || usable;
  }

  bool fit_graph_phase() {
    const size_t members = phase_.members.size();
    keep_first(0);
    const PhaseEnd cut = fit_cut(tile_, source_, placed_, unplaced_, phase_.wait);
    const bool fits = cut.gap <= (on_graph_ ? kGapOfAFurtherPhase : kGapOfAGraph);
    keep_first(fits ? cut.members : members);
    if (!fits) return false;
    phase_.distances.clear();
    phase_.team = {0, 1};
    return on_graph_ = true;
  }

  const Tile& tile_;
  const TileSource& source_;
  size_t samples_;
  static inline thread_local Lines lines_;  // In milliseconds, so that squares stay in range.
  std::vector<size_t> unplaced_;
  std::vector<uint32_t> known_distances_;
  std::vector<size_t> placed_;  // The regions of the phases so far.
  bool on_graph_ = false;       // Whether any of those is on the graph.
  Phase phase_;
};

}  // namespace

std::vector<Phase> fit_phases(const Tile& tile, const TileSource& source) {
  if (tile.ranks.count < kFewestRanks) return {};
  return PhaseSearch(tile, source).run();
}

}  // namespace laggard::codec
