// The encoder's side of the factors: it builds their time tree and quantises their coefficients.
#include <boost/range/adaptor/reversed.hpp>

#include <cmath>

#include "codec/decode/frozen/algebra.h"
#include "codec/encode/basis_fit.h"
#include "codec/encode/fits.h"
#include "model/check.h"

namespace laggard::codec {
namespace {

// With this step, a coefficient's error at a price of one costs as much as halving it would.
constexpr float kStepAtUnitPrice = 2.9F;
constexpr float kDeadZoneRounding = 0.36F;
// Sets of windows that do not touch are dearer to describe, and alike only by chance
// where there is much noise.
constexpr float kApartPenalty = 3;
// Two sets are different eras if they differ by this much more than their windows do among
// themselves, and by at least this many bits a rank.
constexpr float kEraContrast = 11;
constexpr float kLeastEraChange = 2;
// Differences within an era are partly noise, which corrections hold more cheaply.
constexpr Price kDiscountWithinEra{0.59F, 0.35F};
constexpr float kRounding = 0.47F;  // Outside the dead zone.
constexpr float kStepCodeRounding = 0.3F;
constexpr float kBitsOfRarity = 2;  // More for a symbol, with each halving of their number.
constexpr float kHaarFindsLikeness = 0.97F;  // If it leaves under this share of the bits.
// A region that runs now and then has eras of its own if its ranks differ by this many units of its
// wait, and each of those eras has so many windows.
constexpr float kLeastRhythmUnits = 2.5F;
constexpr int kLeastRhythmWindows = 4;

thread_local Lines lines;  // The true factors, by window and then factor.
thread_local Lines scratch;

// A part of one factor at a time, so that all its windows stay in the cache.
SquareMatrix distances_between(size_t windows, size_t count) {
  constexpr size_t kPartRanks = 512;
  SquareMatrix squares(windows);
  for (size_t k = 0; k < count; ++k) {
    for (size_t first = 0; first < lines[k].size(); first += kPartRanks) {
      const size_t ranks = std::min(kPartRanks, lines[k].size() - first);
      for (size_t a = 0; a < windows; ++a) {
        const float* const x = &lines[a * count + k][first];
        for (size_t b = 0; b < a; ++b) {
          const float* const y = &lines[b * count + k][first];
          squares(b, a) = squares(a, b) +=
              sum_lanes(ranks, [=](size_t i) { return (x[i] - y[i]) * (x[i] - y[i]); });
        }
      }
    }
  }
  return squares;
}

// Ward's clustering: joins the two sets of windows whose common mean loses least, again and again.
// Each set lies under its first window, and remembers the closest of the later ones.
class WindowJoiner {
 public:
  explicit WindowJoiner(SquareMatrix loss)
      : loss_(std::move(loss)), sets_(loss_.size()), beside_(loss_.size()), closest_(loss_.size()) {
    for (size_t window = 0; window < sets_.size(); ++window) {
      sets_[window].add(window);
      if (window > 0) beside_[window].add(window - 1);
      if (window + 1 < sets_.size()) beside_[window].add(window + 1);
    }
    for (size_t window = 0; window < sets_.size(); ++window) find_closest(window);
  }

  std::vector<Split> join_all() && {
    std::vector<Split> joins;
    while (joins.size() + 1 < sets_.size()) {
      size_t early = 0;
      for (size_t set = 1; set < sets_.size(); ++set) {
        if (closest_[set].set != 0 && closest_[set].cost < closest_[early].cost) early = set;
      }
      joins.push_back(join(early, closest_[early].set));
    }
    return joins;
  }

 private:
  struct Closest {
    size_t set = 0;  // Zero if there is none.
    float cost = 0;
  };

  void offer(size_t early, size_t late) {
    const bool touch = !(beside_[early] & sets_[late]).empty();
    const float cost = loss_(early, late) * (touch ? 1 : kApartPenalty);
    Closest& closest = closest_[early];
    if (closest.set == 0 || std::pair(cost, late) < std::pair(closest.cost, closest.set))
      closest = {late, cost};
  }

  void find_closest(size_t early) {
    closest_[early] = {};
    for (size_t late = early + 1; late < sets_.size() && !sets_[early].empty(); ++late) {
      if (!sets_[late].empty()) offer(early, late);
    }
  }

  Split join(size_t early, size_t late) {
    LAGGARD_CHECK(early < late && (sets_[early] & sets_[late]).empty());
    const float early_size = sets_[early].count();
    const float late_size = sets_[late].count();
    for (size_t other = 0; other < sets_.size(); ++other) {
      if (other == early || other == late || sets_[other].empty()) continue;
      const float size = sets_[other].count();
      loss_(other, early) = loss_(early, other) =
          ((early_size + size) * loss_(early, other) + (late_size + size) * loss_(late, other) -
           size * loss_(early, late)) /
          (early_size + late_size + size);
    }
    Split joined = {sets_[early], sets_[late], false, {}};
    sets_[early] = sets_[early] | std::exchange(sets_[late], {});
    beside_[early] = beside_[early] | beside_[late];
    for (size_t set = 0; set <= late; ++set) {
      if (set == late || closest_[set].set == late || (early > 0 && closest_[set].set == early)) {
        find_closest(set);
      } else if (set < early && !sets_[set].empty()) {
        offer(set, early);
      }
    }
    return joined;
  }

  SquareMatrix loss_;
  std::vector<WindowSet> sets_;
  std::vector<WindowSet> beside_;  // For each set, the windows next to any of its own.
  std::vector<Closest> closest_;
};

// A rough count of the bits in a line quantised with this step. A float's bits are its logarithm.
float rough_bits(ConstLine line, float step) {
  const float scale = 1 / step;
  return sum_lanes(line.size(), [=](size_t i) {
    const float size = 1 + 4 * (line[i] * scale) * (line[i] * scale);
    return static_cast<float>(std::bit_cast<int32_t>(size)) * 0x1p-24F - 63.5F;
  });
}

// The rarer symbols are, the more bits each takes, and the larger it must be to pay for them.
Symbols quantize_band(ConstLine band, float step, float price) {
  const float scale = 1 / step;
  const auto size_at = [=](size_t i) { return lesser(std::abs(band[i]) * scale, 0x1p30F); };
  const float kept = sum_lanes(
      band.size(), [=](size_t i) { return size_at(i) + kDeadZoneRounding >= 1 ? 1.0F : 0.0F; });
  if (kept == 0) return {};
  const float extra_bits = kBitsOfRarity * (std::log2(band.size() / kept) - 1);
  const float least =
      std::max(1 - kDeadZoneRounding, 0.5F + extra_bits / (2 * price * step * step));
  Symbols symbols;
  for_lanes_where(
      band.size(), [=](size_t i) { return size_at(i) > least; },
      [&](uint32_t at) {
        const float size = size_at(at);
        const auto value = std::max<int64_t>(size + (size < 2 ? kDeadZoneRounding : kRounding), 1);
        symbols.push_back({at, band[at] < 0 ? -value : value});
      });
  return symbols;
}

QuantizedLine quantize(ConstLine line, float price) {
  QuantizedLine coded;
  const float octaves = std::log2(kStepAtUnitPrice / std::sqrt(price));
  coded.step_code =
      static_cast<int>(between(4 * octaves + kUnitStepCode + kStepCodeRounding, 0, kMaxStepCode));
  const float step = coded.step();
  ConstLine best = line;
  float least = rough_bits(line, step);
  coded.wavelet = Wavelet::kNone;
  for (const Wavelet wavelet : {Wavelet::kHaar, Wavelet::kCdf97}) {
    // Where Haar finds no likeness between neighbours, no other wavelet will.
    if (wavelet == Wavelet::kCdf97 && least > kHaarFindsLikeness * rough_bits(line, step)) break;
    const Line trial = scratch[static_cast<int>(wavelet)];
    std::ranges::copy(line, trial.begin());
    transform(wavelet, trial, scratch[2]);
    const float bits = rough_bits(trial, step);
    if (bits < least) std::tie(best, least, coded.wavelet) = std::tuple(trial, bits, wavelet);
  }
  for (const RankRange band : subbands(line.size())) {
    coded.bands.push_back(quantize_band(best.subspan(band.first, band.count), step, price));
  }
  if (std::ranges::all_of(coded.bands, &Symbols::empty)) coded.bands.clear();
  return coded;
}

// A set of windows that has been joined so far.
struct Cluster {
  float windows = 1;
  float eras = 1;
  float scatter = 0;      // The energy of all the differences within it.
  bool detailed = false;  // Whether any of those is stored.
};

// One lifting step in time: the early set's lines become the mean of both sets, and the late set's
// lines their difference. Then it quantises the difference, and merges `late` into `early`.
void lift(const Basis& basis, Split& join, Cluster& early, const Cluster& late) {
  const size_t count = basis.weights.size();
  const float windows = early.windows + late.windows;
  const float late_share = late.windows / windows;
  const auto difference = [&](size_t k) { return lines[join.late.first() * count + k]; };
  float change = 0;
  for (size_t k = 0; k < count; ++k) {
    const Line mean = lines[join.early.first() * count + k];
    add_scaled(difference(k), -1, mean);
    add_scaled(mean, late_share, difference(k));
    change += dot(difference(k), difference(k)) / mean.size();
  }
  const float energy = change * early.windows * late_share;
  const float noise = (early.scatter + late.scatter) / std::max(1.0F, windows - 2);
  join.parts_eras = early.eras + late.eras > 2 ||
                    (windows > 3 && energy > kEraContrast * noise && change > kLeastEraChange);
  const Price discount = join.parts_eras ? Price{1, 1} : kDiscountWithinEra;
  for (size_t k = 0; k < count; ++k) {
    const Price price{basis.prices[k].per_window * discount.per_window,
                      basis.prices[k].per_era * discount.per_era};
    const float both = price.of(early.windows, early.eras) * late_share * late_share +
                       price.of(late.windows, late.eras) * (1 - late_share) * (1 - late_share);
    join.differences.push_back(quantize(difference(k), both));
    early.detailed |= !join.differences.back().bands.empty();
  }
  early.windows = windows;
  early.eras += join.parts_eras ? late.eras : 0;
  early.scatter += late.scatter + energy;
  early.detailed |= join.parts_eras || late.detailed;
}

// The windows of the region that most upsets a wait by running in only some of them. None if no
// region does.
WindowSet find_rhythm(const Tile& tile, const TileSource& source, std::span<const Phase> phases) {
  WindowSet rhythm;
  float most_units = kLeastRhythmUnits;
  for (const Phase& phase : phases) {
    for (const size_t region : phase.members) {
      const auto& live = tile.frame.region(region).live_windows;
      const int rarer = std::min(live.size(), tile.frame.windows() - live.size());
      if (rarer < kLeastRhythmWindows) continue;
      const ConstLine level = source.level(region);
      const float mean = sum(level) / level.size();
      const float units =
          sum_lanes(level.size(), [=](size_t i) { return std::abs(level[i] - mean); }) /
          (level.size() * live.size() * tile.frame.region(phase.wait).unit_ns);
      if (units < most_units) continue;
      most_units = units;
      rhythm = {};
      for (const size_t window : live) rhythm.add(window);
    }
  }
  return rhythm;
}

// Waits are predicted from one usual window of each era, which a rhythm must not blur. Parting an
// era drops its finer detail, so one with more than a coefficient for each rank stays whole.
void part_eras_by(WindowSet rhythm, const Tile& tile, FactorPlan& plan) {
  std::vector<WindowSet> eras = {WindowSet::below(tile.frame.windows())};
  for (const Split& split : boost::adaptors::reverse(plan.splits)) {
    if (!split.parts_eras) continue;
    const size_t parents = std::erase(eras, split.early | split.late);
    LAGGARD_CHECK(parents == 1);
    eras.insert(eras.end(), {split.early, split.late});
  }
  for (const WindowSet& era : eras) {
    const WindowSet early = rhythm.has(era.first()) ? era & rhythm : era.without(rhythm);
    if (std::min(early.count(), era.without(early).count()) < kLeastRhythmWindows) continue;
    const auto inside = [&](const Split& split) {
      return (split.early | split.late).without(era).empty();
    };
    size_t coefficients = 0;
    for (const Split& split : plan.splits) {
      if (!inside(split)) continue;
      for (const QuantizedLine& line : split.differences) {
        for (const Symbols& band : line.bands) coefficients += band.size();
      }
    }
    if (coefficients > tile.ranks.count) continue;
    std::erase_if(plan.splits, inside);
    plan.splits.push_back({early, era.without(early), true, {}});
  }
}

}  // namespace

FactorPlan fit_factors(const Tile& tile, const TileSource& source, std::span<const Phase> phases) {
  const Basis basis = fit_basis(tile, source, phases);
  const size_t windows = tile.frame.windows();
  scratch.reshape(3, tile.ranks.count);
  project(tile, source, basis, lines);

  FactorPlan plan;
  std::vector<Cluster> clusters(windows);
  for (Split& join : WindowJoiner(distances_between(windows, basis.weights.size())).join_all()) {
    Cluster& early = clusters[join.early.first()];
    lift(basis, join, early, clusters[join.late.first()]);
    if (early.detailed) plan.splits.push_back(std::move(join));
  }
  for (size_t k = 0; k < basis.weights.size(); ++k) {
    plan.means.push_back(quantize(lines[k], basis.prices[k].of(windows, clusters[0].eras)));
  }
  part_eras_by(find_rhythm(tile, source, phases), tile, plan);
  return plan;
}

}  // namespace laggard::codec
