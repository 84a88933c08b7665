#include "tree/alerts/slow_ranks.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "model/quantile.h"
#include "model/sequences.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// journal/alerts.md has the trials behind these numbers.
// Ranks must have been slow for about so long. The rest of a minute is for a rest of the tree, and
// for the spans' own length.
constexpr net::Time kWindow = 42s;
constexpr net::Time kRecoveryWindow = 15s;
// In so many of that window's spans, they must be nearer their new level than their old one.
constexpr float kSlowShare = 0.85F;
// Where steps are long, one or two of them are still only a straggler.
constexpr size_t kLeastSpans = 3;
constexpr size_t kMostSpans = 48;
// Stalls only ever add time, so a rank's lower levels vary less than its middle ones.
constexpr float kLowestKept = 0.1F;
constexpr float kHighestKept = 0.6F;
// So that a rise of a tenth is found in spite of some noise.
constexpr float kLeastRise = 0.065F;
// Ranks whose rise is this share of the largest are named with it.
constexpr float kAlike = 0.6F;
// The slowest rank must be so much slower than the slowest was before, or the job has lost nothing.
constexpr float kLeastLoss = 0.04F;
// Just under a half, so that a host with half of the ranks is not taken for the norm.
constexpr double kTypical = 0.4;

// So many moments are remembered: about half an hour.
constexpr size_t kMostUnrests = 700;
// A rise must be so many times the largest of those moments,
constexpr float kMargin = 1.1F;
// and so many standard deviations of the other ranks' rises, now and at restless moments.
constexpr float kSpreads = 2.5F;
constexpr double kRestless = 0.9;
// Those two are raised by this times the spread, up to a limit, over the square root of the rises
// that have been seen. In a small and restless job, one rank is often alone in drawing a heavy
// load.
constexpr float kDoubt = 200;
constexpr float kMostDoubt = 8;
// Scattered ranks can be picked in many more ways than neighbours, so each stretch of them adds as
// much doubt again, up to so many.
constexpr size_t kMostStretches = 3;
// A job's first regrids may well move as much load as its ranks differ by. So a rise must be so
// many times that. This bar has fallen to a half once so many rises have been seen.
constexpr float kInequalities = 4;
constexpr float kFewRises = 50;
// Normal noise must not reach the rise on any rank of the job in about so many moments.
constexpr float kRareMoments = 2000;

// Sorts each rank's values across the lines, by Batcher's merge exchange. That treats all ranks
// alike, and so runs on vectors. A sort for each rank was most of a leaf's work on alerts.
void sort_across(std::vector<std::vector<float>>& lines) {
  const auto order = [](std::span<float> lower, std::span<float> upper) {
    for (size_t i = 0; i < lower.size(); ++i) {
      const float one = lower[i], other = upper[i];
      lower[i] = std::min(one, other);
      upper[i] = std::max(one, other);
    }
  };
  const size_t half = std::bit_ceil(lines.size()) / 2;
  for (size_t run = half; run > 0; run /= 2) {
    for (size_t reach = 2 * half; reach > run; reach /= 2) {
      const bool is_first = reach == 2 * half;
      const size_t apart = is_first ? run : reach - run;
      for (size_t i = 0; i + apart < lines.size(); ++i) {
        if (((i & run) == 0) == is_first) order(lines[i], lines[i + apart]);
      }
    }
  }
}

}  // namespace

// Each rank's level before a span, and after it. That span may hold some of each.
struct SlowRanks::Change {
  struct Rank {
    uint32_t place = 0;
    float before = 0;
    float after = 0;
    float rise = 0;  // The logarithm of its growth beyond the typical rank's.
  };

  size_t onset = 0;
  size_t spans = 0;   // After that one.
  float typical = 1;  // After over before. It falls when some ranks push the mean up.
  std::vector<Rank> ranks;

  // The standard deviation of the rises below `limit`. A fall counts for no more than that, since
  // its rank may just have recovered.
  float spread_below(float limit) const {
    float sum = 0, squares = 0, count = 0;
    for (const Rank& rank : ranks) {
      if (rank.rise >= limit) continue;
      const float rise = std::max(rank.rise, -2 * limit);
      sum += rise;
      squares += rise * rise;
      ++count;
    }
    return count < 2 ? 0 : std::sqrt(std::max(squares - sum * sum / count, 0.0F) / (count - 1));
  }
  // How far the levels before lay from their mean.
  float inequality() const {
    const auto distance = [](const Rank& of) { return std::abs(of.before - 1); };
    return sum_of(ranks, distance) / static_cast<float>(ranks.size());
  }
  float largest_rise() const { return std::ranges::max(ranks, {}, &Rank::rise).rise; }
};

size_t SlowRanks::spans_lasting(net::Time length) const {
  net::Time sum{};
  for (size_t count = 1; count <= spans_.size(); ++count) {
    const Span& first = spans_[spans_.size() - count];
    sum += first.length;
    // Checkpoints that are minutes apart make no lasting slowdown.
    if (sum >= length && count >= kLeastSpans)
      return 2 * sum >= spans_.back().end() - first.begin ? count : 0;
  }
  return 0;
}

// The mean of some of each rank's lower levels. Zero if it lacks many.
std::vector<float> SlowRanks::levels_in(size_t first_span, size_t end_span) const {
  constexpr float kLacking = std::numeric_limits<float>::infinity();
  auto lines = mapped(indexes(first_span, end_span), [&](size_t of) { return spans_[of].levels; });
  for (std::vector<float>& line : lines) std::ranges::replace(line, 0, kLacking);
  sort_across(lines);
  const auto count = static_cast<float>(lines.size());
  const auto kept = indexes(static_cast<size_t>(kLowestKept * count),
                            static_cast<size_t>(std::ceil(kHighestKept * count)));
  std::vector<float> means(spans_.back().levels.size());
  for (const size_t line : kept) {
    for (size_t place = 0; place < means.size(); ++place)
      means[place] += lines[line][place] / static_cast<float>(kept.size());
  }
  std::ranges::replace(means, kLacking, 0);
  return means;
}

// Zero if none of them has a level there.
float SlowRanks::mean_level_in(std::span<const uint32_t> places, size_t first_span,
                               size_t end_span) const {
  const std::vector<float> all = levels_in(first_span, end_span);
  auto levels = mapped(places, [&](uint32_t of) { return all[of]; });
  std::erase(levels, 0);
  return sum_of(levels, std::identity{}) / static_cast<float>(std::max<size_t>(levels.size(), 1));
}

std::optional<SlowRanks::Finding> SlowRanks::take(Span span, std::span<const float> parts) {
  if (spans_.size() == kMostSpans) spans_.pop_front();
  spans_.push_back(std::move(span));
  follow_parts(parts);
  const size_t window = spans_lasting(kWindow);
  if (window == 0 || spans_.size() < window + 2) return std::nullopt;
  const size_t onset = spans_.size() - window - 1;
  const std::optional<Change> whole = change_at(onset, scales_.front().spans);
  if (!whole) return std::nullopt;
  peaks_.resize(spans_.back().levels.size());
  for (const Change::Rank& rank : whole->ranks)
    peaks_[rank.place] = std::max(peaks_[rank.place], rank.before);

  std::optional<Finding> finding;
  for (Scale& scale : scales_) {
    const auto change = &scale == &scales_.front() ? whole : change_at(onset, scale.spans);
    if (!change) continue;
    if (!finding) finding = judge(risen(*change, scale), *whole);
    // With only a span or two before it, a moment is more restless than later ones will be.
    if (spans_taken_ <= settles_after_ || 2 * onset < change->spans) continue;
    if (scale.unrest.size() == kMostUnrests) scale.unrest.pop_front();
    scale.unrest.push_back({change->spread_below(change->largest_rise()), change->largest_rise()});
  }
  if (!finding) return std::nullopt;
  // A slowdown must not raise the bar for the next one.
  for (Scale& scale : scales_) {
    if (spans_taken_ > settles_after_)
      scale.unrest.resize(scale.unrest.size() - std::min(scale.unrest.size(), window + 1));
  }
  settles_after_ = spans_taken_ + kMostSpans - window;
  return finding;
}

std::optional<SlowRanks::Change> SlowRanks::change_at(size_t onset, size_t spans) const {
  const size_t first = onset - std::min(onset, spans);
  const size_t end = std::min(spans_.size(), onset + 1 + spans);
  Change change{.onset = onset, .spans = end - onset - 1, .ranks = {}};
  const std::vector<float> before = levels_in(first, onset), after = levels_in(onset + 1, end);
  for (uint32_t place = 0; place < before.size(); ++place) {
    const Change::Rank rank{place, before[place], after[place]};
    if (rank.before > 0 && rank.after > 0) change.ranks.push_back(rank);
  }
  if (change.ranks.size() < 2) return std::nullopt;
  change.typical = quantile(
      mapped(change.ranks, [](const Change::Rank& of) { return of.after / of.before; }), kTypical);
  // The work of a rank that has next to none may well double.
  constexpr float kLeastLevel = 0.5F;
  for (Change::Rank& rank : change.ranks) {
    rank.rise = std::log(std::max(rank.after / change.typical, kLeastLevel) /
                         std::max(rank.before, kLeastLevel));
  }
  return change;
}

std::vector<uint32_t> SlowRanks::risen(const Change& change, const Scale& scale) const {
  const float most = change.largest_rise();
  if (most < kLeastRise) return {};
  const auto slow =
      filtered(change.ranks, [&](const auto& of) { return of.rise >= kAlike * most; });

  // The latest moments have had this very rise in sight.
  const size_t earlier = scale.unrest.size() - std::min(scale.unrest.size(), change.spans + 1);
  const auto usual = [&](float Unrest::*figure, double share) {
    return quantile(mapped(indexes(earlier), [&](size_t at) { return scale.unrest[at].*figure; }),
                    share);
  };
  const float spread_now = change.spread_below(kAlike * most);
  const float spread = std::max(spread_now, usual(&Unrest::spread, kRestless));
  // Moments that are less than a window apart show the same changes.
  constexpr size_t kSpansInAWindow = 16;
  const size_t peers = change.ranks.size() - slow.size();
  const size_t seen = peers + change.ranks.size() * earlier / kSpansInAWindow;
  const auto is_apart = [&](size_t at) { return slow[at].place != slow[at - 1].place + 1; };
  const size_t stretches = 1 + filtered(indexes(1, slow.size()), is_apart).size();
  const float doubt = std::min(kDoubt * spread, kMostDoubt) *
                      static_cast<float>(std::min(stretches, kMostStretches)) /
                      std::sqrt(static_cast<float>(seen));
  const float draws = kRareMoments * static_cast<float>(tiles_ * change.ranks.size());
  const float bar = std::max(
      {(1 + doubt) * std::max(kSpreads * spread, kMargin * usual(&Unrest::largest_rise, 1)),
       std::sqrt(2 * std::log(draws)) * spread_now,
       kInequalities * change.inequality() * kFewRises / (kFewRises + static_cast<float>(seen))});
  const float theirs = sum_of(slow, &Change::Rank::rise);
  const float others = sum_of(change.ranks, &Change::Rank::rise) - theirs;
  if (peers == 0 || theirs / static_cast<float>(slow.size()) - others / static_cast<float>(peers) <
                        std::max(bar, kLeastRise))
    return {};
  return mapped(slow, &Change::Rank::place);
}

std::vector<float> SlowRanks::course_of(std::span<const uint32_t> places,
                                        const Change& whole) const {
  std::vector<uint8_t> is_theirs(spans_.back().levels.size());
  for (const uint32_t place : places) is_theirs[place] = 1;
  return mapped(spans_, [&](const Span& span) {
    std::array<float, 2> now{}, before{};
    for (const Change::Rank& rank : whole.ranks) {
      if (span.levels[rank.place] == 0) continue;
      now.at(is_theirs[rank.place]) += span.levels[rank.place];
      before.at(is_theirs[rank.place]) += rank.before;
    }
    return now[0] > 0 && now[1] > 0 ? now[1] / before[1] / (now[0] / before[0]) : 0;
  });
}

std::optional<SlowRanks::Finding> SlowRanks::judge(std::vector<uint32_t> places,
                                                   const Change& whole) const {
  using Rank = Change::Rank;
  const Rank leader = std::ranges::max(whole.ranks, {}, &Rank::after);
  const float was_slowest = std::ranges::max(whole.ranks, {}, &Rank::before).before;
  if (!std::ranges::binary_search(places, leader.place) || leader.rise < kLeastRise ||
      leader.after / whole.typical < (1 + kLeastLoss) * was_slowest)
    return std::nullopt;

  const std::vector<float> course = course_of(places, whole);
  const auto usual_in = [&](size_t first, size_t end) {
    return quantile(std::vector(&course[first], &course[end - 1] + 1), 0.5);
  };
  const float halfway = (usual_in(0, whole.onset) + usual_in(whole.onset + 1, spans_.size())) / 2;
  const auto is_slow = [&](size_t span) { return course[span] > halfway; };
  const std::vector<size_t> slow_spans = filtered(indexes(whole.onset + 1, spans_.size()), is_slow);
  if (static_cast<float>(slow_spans.size()) < kSlowShare * static_cast<float>(whole.spans) ||
      slow_spans.back() + 2 < spans_.size())
    return std::nullopt;

  // Ranks also stand out if the others have turned quick. Steps show whether their own work has
  // grown. Ticks do not, since the slowest rank always fills them, so there the waiting must grow.
  // And a rank that has been waiting for slower ones must do more than return to an earlier level.
  const auto work_in = [&](size_t first, size_t end) {
    const auto work = [&](size_t of) {
      return spans_[of].mean_work * spans_[of].levels[leader.place];
    };
    return quantile(mapped(indexes(first, end), work), 0.5);
  };
  const double work_before = work_in(0, whole.onset);
  const double work_after = work_in(whole.onset + 1, spans_.size());
  const bool has_returned =
      leader.before < 1 - kLeastLoss && leader.after < (1 + kLeastLoss) * peaks_[leader.place];
  if (work_before > 0 && work_after > 0
          ? work_after < (1 + leader.rise / 2) * work_before
          : leader.after < (1 + kLeastLoss / 2) * was_slowest || has_returned)
    return std::nullopt;

  size_t first = slow_spans.front();
  while (first > 1 && is_slow(first - 1)) --first;
  const float before = mean_level_in(places, 0, whole.onset);
  const float after = mean_level_in(places, whole.onset + 1, spans_.size());
  return Finding{.places = std::move(places),
                 .leader = leader.place,
                 .region = region_of(leader.place),
                 .first_step = spans_[first].first_step,
                 .begin = spans_[first].begin,
                 .excess = leader.after / whole.typical / leader.before - 1,
                 .recovery_level = std::min((before + after) / 2, (1 + kLeastRise) * was_slowest)};
}

void SlowRanks::follow_parts(std::span<const float> parts) {
  // Half a window, and several.
  constexpr uint64_t kRecentSpans = 6, kUsualSpans = 64;
  ++spans_taken_;
  for (const auto& [means, spans] :
       {std::pair(&recent_parts_, kRecentSpans), std::pair(&usual_parts_, kUsualSpans)}) {
    const float weight = 1.0F / static_cast<float>(std::min(spans_taken_, spans));
    means->resize(std::max(means->size(), parts.size()));
    for (size_t i = 0; i < parts.size(); ++i) (*means)[i] += weight * (parts[i] - (*means)[i]);
  }
}

uint32_t SlowRanks::region_of(uint32_t place) const {
  const size_t ranks = spans_.back().levels.size();
  const auto growth = mapped(indexes(recent_parts_.size() / ranks), [&](size_t region) {
    const size_t at = region * ranks + place;
    return std::pair(recent_parts_[at] > 0, recent_parts_[at] - usual_parts_[at]);
  });
  return std::ranges::max_element(growth) - growth.begin();
}

bool SlowRanks::have_most_risen(std::span<const uint32_t> places) const {
  const size_t first = spans_.size() - spans_lasting(kWindow);
  const std::vector<float> before = levels_in(0, first), after = levels_in(first, spans_.size());
  const auto has_risen = [&](uint32_t place) {
    return after[place] > (1 + kLeastRise / 2) * before[place];
  };
  return 3 * filtered(places, has_risen).size() > 2 * places.size();
}

void SlowRanks::forget_slowdown() {
  spans_.clear();
  peaks_.clear();
}

bool SlowRanks::has_recovered(std::span<const uint32_t> places, float level) const {
  const size_t window = spans_lasting(kRecoveryWindow);
  if (window == 0) return false;
  const auto is_below = [&](size_t span) {
    const float own = mean_level_in(places, span, span + 1);
    return own > 0 && own < level;
  };
  return 4 * filtered(indexes(spans_.size() - window, spans_.size()), is_below).size() >=
         3 * window;
}

}  // namespace laggard::tree
