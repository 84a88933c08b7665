#include "analysis/causes/motion.h"

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Load moves if so many fixed sets of ranks leave this share of its squares unexplained, and if
// none of them explains the second share.
constexpr size_t kFewSets = 3;
constexpr double kLeftBySets = 0.04;
constexpr double kOneSet = 0.6;
// The middle of a front's load is correlated so much with time.
constexpr double kSteadyTravel = 0.8;
// Load has a shape if neighbours in rank are correlated so much. Noise that lingers has none.
constexpr double kSmooth = 0.25;
constexpr size_t kPathMoments = 8;

double squares_of(std::span<const std::vector<float>> lines) {
  double squares = 0;
  for (const std::vector<float>& line : lines) squares += dot(line, line);
  return squares;
}

bool is_smooth(std::span<const std::vector<float>> lines) {
  double neighbours = 0;
  double squares = 0;
  for (const std::span<const float> line : lines) {
    const double level = std::pow(mean(line), 2) * line.size();
    neighbours += dot(line.first(line.size() - 1), line.subspan(1)) - level;
    squares += dot(line, line) - level;
  }
  return neighbours > kSmooth * squares;
}

}  // namespace

Motion::Motion(const Band& band) : band_(band) {
  const std::vector<uint32_t> places =
      thinned<uint32_t>(all_but({}, band.planes().size()), kFewPlanes);
  pictures_.resize(places.size());
  for_each_plane(places.size(), [&](size_t i) {
    std::vector<float> ns = band.moving(places[i]);
    const float lead_ns = largest(ns);
    pictures_[i] = {band.planes()[places[i]], std::move(ns), lead_ns};
  });
  double mean_ns = 0;
  for (const Picture& picture : pictures_) mean_ns += picture.lead_ns / pictures_.size();
  lead_ns_ = mean_ns * sum(pick(band.replay.weights(), band.planes()));
  std::erase_if(pictures_, [&](const Picture& of) { return of.lead_ns <= mean_ns / 2; });
}

// Each set is the picture that explains most of what the earlier ones leave.
std::vector<std::vector<float>> Motion::left_by_sets() const {
  std::vector<std::vector<float>> left;
  for (const Picture& picture : pictures_) {
    // Less may be noise, of which many ranks together have much.
    for (float& ns : left.emplace_back(picture.ns)) ns = 4 * ns > picture.lead_ns ? ns : 0;
  }
  const double all = squares_of(left);
  for (size_t set = 0; !left.empty() && set < std::min(kFewSets, band_.peers.ranks.size() - 1);
       ++set) {
    std::vector<double> explained(left.size());
    for_each_plane(left.size(), [&](size_t a) {
      for (const std::vector<float>& other : left) explained[a] += std::pow(dot(left[a], other), 2);
      explained[a] /= dot(left[a], left[a]) + 1;
    });
    const auto most = std::ranges::max_element(explained);
    if (*most > kOneSet * all) return {};
    const std::vector<float> best = left[most - explained.begin()];
    for (std::vector<float>& line : left) {
      const auto share = static_cast<float>(dot(line, best) / (dot(best, best) + 1));
      for (size_t i = 0; i < line.size(); ++i) line[i] -= share * best[i];
    }
  }
  if (squares_of(left) <= kLeftBySets * all) left.clear();
  return left;
}

bool Motion::travels() const {
  std::vector<double> times;
  std::vector<double> middles;
  std::vector<double> widths;
  for (const Picture& picture : pictures_) {
    times.push_back(band_.replay.steps()[picture.plane]);
    const std::vector<uint32_t> ranks = heavy_ranks(picture);
    middles.push_back(mean(ranks));
    widths.push_back(spread(std::vector<double>(ranks.begin(), ranks.end())));
  }
  // The middle of ranks that lie all over wanders by chance.
  if (std::ranges::max(middles) - std::ranges::min(middles) < 2 * median(widths)) return false;
  // One jump is no travel, so each half must show it too.
  const auto trend = [&](size_t first, size_t count) {
    return correlation(std::span(times).subspan(first, count),
                       std::span(middles).subspan(first, count));
  };
  const size_t half = times.size() / 2;
  const double whole = trend(0, times.size());
  return std::abs(whole) > kSteadyTravel && whole * trend(0, half) > kSteadyTravel / 2 &&
         whole * trend(half, half) > kSteadyTravel / 2;
}

bool Motion::beats_sets() const {
  const std::vector<std::vector<float>> left = left_by_sets();
  return !left.empty() && (is_smooth(left) || travels());
}

bool Motion::has_shape() const {
  std::vector<std::vector<float>> lines;
  lines.reserve(pictures_.size());
  for (const Picture& picture : pictures_) lines.push_back(picture.ns);
  return is_smooth(lines) || travels();
}

std::vector<uint32_t> Motion::heavy_ranks(const Picture& picture) const {
  std::vector<uint32_t> ranks;
  for (size_t i = 0; i < picture.ns.size(); ++i) {
    if (2 * picture.ns[i] > picture.lead_ns) ranks.push_back(band_.peers.ranks[i]);
  }
  return ranks;
}

std::vector<double> Motion::rises() const {
  const Replay& replay = band_.replay;
  const std::vector<size_t> columns = replay.phases.pace_columns();
  std::vector<double> rises(replay.sample.columns());
  const std::vector<Picture> few = thinned<Picture>(pictures_, kFewestPlanes);
  const double squares =
      1 + sum(mapped(few, [](const Picture& of) { return covariation(of.ns, of.ns); }));
  for_each_plane(columns.size(), [&](size_t k) {
    double products = 0;
    for (const Picture& picture : few) {
      const std::vector<float> own = replay.read(picture.plane, columns[k], band_.peers.ranks);
      products += covariation(picture.ns, own);
    }
    rises[columns[k]] = products / squares;
  });
  const double least = kLeastExcess * std::ranges::max(rises);
  for (double& rise : rises) rise = rise > least ? rise : 0;
  return rises;
}

// The pictures that ranks are heavy in, over the times that one becomes so. Zero if they lie too
// far apart to tell.
double Motion::stay_steps() const {
  std::vector<bool> heavy(band_.peers.ranks.size());
  double pictures = 0;
  double rises = 0;
  for (const Picture& picture : pictures_) {
    const double mean_ns = mean(picture.ns);
    for (size_t i = 0; i < heavy.size(); ++i) {
      const bool high = 2 * picture.ns[i] > picture.lead_ns + mean_ns;
      rises += high && !heavy[i] ? 1 : 0;
      heavy[i] = high || (heavy[i] && 4 * picture.ns[i] > picture.lead_ns + 3 * mean_ns);
      pictures += high ? 1 : 0;
    }
  }
  const std::span<const uint64_t> steps = band_.replay.steps();
  const uint64_t span = steps[pictures_.back().plane] - steps[pictures_[0].plane];
  return pictures < kFewSets * rises ? 0 : pictures / rises * span / pictures_.size();
}

void Motion::describe(Finding& finding) const {
  const size_t count = std::min(kPathMoments, pictures_.size());
  for (size_t i = 0; i < count; ++i) {
    const Picture& picture = pictures_[i * (pictures_.size() - 1) / std::max<size_t>(count - 1, 1)];
    finding.path.push_back(
        {.ranks = heavy_ranks(picture), .steps = {band_.replay.moment(picture.plane).steps}});
  }
  finding.kind =
      travels() && !left_by_sets().empty() ? Finding::Kind::kFront : Finding::Kind::kMovingLoad;
  finding.stay_steps = stay_steps();
}

}  // namespace laggard::analysis
