#include "analysis/sample/replay.h"

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>

#include "analysis/patterns/statistics.h"
#include "model/check.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Ranks that the exact lists do not show must stand out in so many planes, before those may stand
// for other moments too.
constexpr size_t kLeastUnlistedPlanes = 4;

// The noise in whether a moment was touched, which is one or zero.
constexpr double kDoubtOfStandIns = 0.25;

// Ticks do not show whom ranks wait for, so they may meet as rarely as with this pull.
constexpr double kLoosePull = 0.05;
// Where the replay is not the program's very steps, a saving may be so many times more or less.
constexpr double kRoughly = 1.39;

bool lists_any(const Moment& moment, std::span<const uint32_t> ranks, size_t places) {
  return std::ranges::any_of(
      moment.slowest().first(std::min<size_t>(places, moment.listed)),
      [&](const RankValue& entry) { return std::ranges::binary_search(ranks, entry.rank); });
}

// A tick may hold parts of several phases, but lasts no longer for that.
double within_tick_ns(const Moment& moment, double ns) {
  return moment.by_clock ? std::min(ns, moment.wall_ns / moment.steps.count) : ns;
}

// A few planes show a period or an edge poorly. All the moments that they stand for show it well.
void date_by_moments(const Series& series, std::span<const double> touched, Finding& finding) {
  std::vector<uint64_t> steps;
  for (const Moment& moment : series.moments) steps.push_back(moment.steps.first);
  const std::optional<When> when = find_when(touched, 1, kDoubtOfStandIns, steps);
  if (!when) return;
  finding.shape = when->shape;
  finding.period = when->period;
  finding.steps.first = steps[when->members.front()];
  finding.steps.count = series.moments[when->members.back()].steps.end() - finding.steps.first;
}

void make_room(Removal& removal) {
  LAGGARD_CHECK(removal.weights.size() == removal.planes.size());
  removal.ns.assign(removal.offset(removal.planes.size(), 0), 0);
}

// A field touches every rank, and a loop over consecutive ones can use vectors.
template <typename Visit>
void for_each_rank(const Removal& removal, const Visit& visit) {
  const std::span<const uint32_t> ranks = removal.ranks;
  if (are_consecutive(ranks)) {
    for (size_t i = 0, first = ranks.front(); i < ranks.size(); ++i) visit(i, first + i);
  } else {
    for (size_t i = 0; i < ranks.size(); ++i) visit(i, ranks[i]);
  }
}

template <typename Visit>
void for_each_line(const Cause& cause, const Visit& visit) {
  for (const Removal& removal : cause.removals) {
    for (size_t place = 0; place < removal.planes.size(); ++place) {
      for (size_t k = 0; k < removal.columns.size(); ++k)
        visit(removal, removal.columns[k], removal.weights[place] * removal.share(k),
              &removal.ns[removal.offset(place, k)]);
    }
  }
}

}  // namespace

Replay::Replay(const query::Trace& trace, const Series& series, Sample& sample,
               const std::vector<Peers>& groups, const Phases& phases, Coupling coupling)
    : trace(trace),
      series(series),
      sample(sample),
      groups(groups),
      phases(phases),
      values_(sample),
      sums_(std::make_unique_for_overwrite<float[]>(planes() * phase_count() * sample.ranks())),
      coupling_(std::move(coupling)) {
  for (size_t plane = 0; plane < planes(); ++plane) {
    steps_.push_back(moment(plane).steps.first);
    weights_.push_back(sample.weight(plane));
  }
  unpaced_ns_ = by_plane([&](size_t plane) {
    for (size_t phase = 0; phase < phase_count(); ++phase)
      sample.add_up(plane, phases.columns[phase], own_sums(plane, phase));
    return moment(plane).recorded_ns / moment(plane).steps.count - paced_ns(plane);
  });
  calibrate();
}

// With barriers, the phases cannot take longer than the steps did. If they do, and the waits do not
// tell why, the pull makes up for it.
void Replay::calibrate() {
  const bool known = !coupling_.waits.empty();
  const double transfer_ns = over_run([&](size_t plane) {
    const double ns = series.in_ticks() ? 0 : least_slack_ns(sample, plane, groups, phases);
    return known ? ns : std::clamp(unpaced_ns_[plane], 0.0, ns);
  });
  pull_ = known ? 0 : 1;
  const double played_ns = play_ns();
  unplayed_ns_ = std::max(series.recorded_ns - transfer_ns - played_ns, 0.0);
  if (known || series.in_ticks() || series.source == WallSource::kSupposed ||
      played_ns + transfer_ns < (1 + kLeastSaving) * series.wall_ns)
    return;
  // It may be anything from one down to next to none, so it is sought by ratios.
  for (int halving = 0; halving < 8; ++halving) {
    const double factor = std::exp2(-std::ldexp(5, -halving));
    if (play_ns(pull_ * factor, weights_) + transfer_ns > series.wall_ns) pull_ *= factor;
  }
}

Replay::Times Replay::play(const Change& change) const {
  const double looser = series.in_ticks() ? kLoosePull : has_barriers() ? 1 : pull_ / 2;
  const double ns = play_ns(change);
  return {ns, looser == pull_ ? ns : play_ns(looser, weights_, change)};
}

Saving Replay::saving(Times before, Times after, bool is_rough) const {
  const double ns = std::max(before[0] - after[0], 0.0);
  const double looser_ns = std::max(before[1] - after[1], 0.0);
  const double unplayed = unplayed_ns_ / series.recorded_ns;
  const bool plain = !series.in_ticks() && !is_rough && (pull_ == 0 || pull_ == 1) &&
                     unplayed < kLeastExcess &&
                     coupling_.misfit_ns < 2 * kLeastExcess * series.recorded_ns;
  if (plain) return {ns};
  // Waiting that the replay cannot account for may hide a fix's gain.
  const double middle_ns = std::sqrt(ns * looser_ns);
  const double least_ns =
      std::min({ns * std::max(1 - 2 * unplayed, 0.0), looser_ns, middle_ns / kRoughly});
  return {ns, ns - least_ns, std::max({ns, looser_ns, middle_ns * kRoughly}) - ns};
}

Saving Replay::saving_of_all(double even_ns) const {
  Saving all = saving(play(), {even_ns - blurred_ns_, even_ns - blurred_ns_}, is_summed());
  if (series.in_ticks()) all.more_ns = std::max(all.more_ns, unplayed_ns_);
  all.more_ns = std::min(all.more_ns, std::max(waited_ns() - all.ns, 0.0));
  return all;
}

double Replay::waited_ns() const {
  double ns = series.wall_ns;
  for (const size_t column : phases.pace_columns()) ns -= series.regions[column].mean_ns;
  return std::max(ns, 0.0);
}

double Replay::horizon() const {
  double meetings = 0;
  for (size_t plane = 0; plane < planes(); ++plane) {
    bool meet = false;
    for (size_t phase = 0; phase < phase_count(); ++phase)
      meet |= coupling_.at(plane * phase_count() + phase).everyone;
    meetings += meet ? 1 : pull_;
  }
  return planes() / std::max(meetings, 1.0);
}

double Replay::play_ns(double pull, std::span<const double> weights, const Change& change) const {
  LAGGARD_CHECK(weights.size() == planes());
  const size_t ranks = sample.ranks();
  const auto work_in = [&](size_t plane) {
    const float* first = sums(plane, 0).data();
    std::vector<float> work(first, first + phase_count() * ranks);
    for (size_t phase = 0; change && phase < phase_count(); ++phase)
      change(plane, phase, std::span(work).subspan(phase * ranks, ranks));
    return work;
  };
  if (pull == 1) {
    return sum(by_plane([&](size_t plane) {
      if (weights[plane] == 0 || !change)
        return weights[plane] == 0 ? 0 : weights[plane] * paced_ns(plane);
      const std::vector<float> work = work_in(plane);
      double ns = 0;
      for (size_t first = 0; first < work.size(); first += ranks)
        ns += largest({&work[first], ranks});
      return weights[plane] * (phase_count() > 1 ? within_tick_ns(moment(plane), ns) : ns);
    }));
  }
  double ns = 0;
  std::vector<float> clocks(ranks);  // The last rank's is zero between planes.
  std::vector<float> arrivals(ranks);
  const auto play = [&](size_t plane, std::span<const float> work) {
    for (size_t phase = 0; phase < phase_count(); ++phase) {
      std::transform(clocks.begin(), clocks.end(), &work[phase * ranks], arrivals.begin(),
                     std::plus{});
      coupling_.at(plane * phase_count() + phase).wait(arrivals, static_cast<float>(pull), clocks);
    }
    const float step_ns = largest(clocks);
    for (float& clock : clocks) clock -= step_ns;
    ns += weights[plane] * step_ns;
  };
  if (change) query::parallel_in_order(planes(), work_in, play);
  for (size_t plane = 0; !change && plane < planes(); ++plane)
    play(plane, {sums(plane, 0).data(), phase_count() * ranks});
  return ns;
}

size_t Replay::rank_count() const {
  size_t count = 0;
  for (const Peers& peers : groups) count += peers.ranks.size();
  return count;
}

std::vector<uint32_t> Replay::planes_with(Where where) const {
  std::vector<uint32_t> found = all_planes();
  std::erase_if(found, [&](uint32_t plane) {
    return series.load_of(sample.moment_of(plane), where).max_ns == 0;
  });
  return found;
}

double Replay::counted_steps() const { return sum(weights_); }

std::vector<double> Replay::by_plane(const std::function<double(size_t)>& figure) const {
  std::vector<double> figures(planes());
  for_each_plane(planes(), [&](size_t plane) { figures[plane] = figure(plane); });
  return figures;
}

double Replay::over_run(const std::function<double(size_t)>& figure) const {
  const std::vector<double> figures = by_plane(figure);
  return std::inner_product(figures.begin(), figures.end(), weights_.begin(), 0.0);
}

std::span<const float> Replay::sums(size_t plane, size_t phase) const {
  return {&sums_[(plane * phase_count() + phase) * sample.ranks()], sample.ranks()};
}

std::span<float> Replay::own_sums(size_t plane, size_t phase) {
  return {&sums_[(plane * phase_count() + phase) * sample.ranks()], sample.ranks()};
}

std::vector<float> Replay::read(size_t plane, Where where, std::span<const uint32_t> ranks) const {
  std::vector<float> values = gather(where ? sample.line(plane, *where) : sums(plane, 0), ranks);
  for (size_t phase = 1; !where && phase < phase_count(); ++phase) {
    const std::span<const float> line = sums(plane, phase);
    for (size_t i = 0; i < ranks.size(); ++i) values[i] += line[ranks[i]];
  }
  return values;
}

double Replay::paced_ns(size_t plane) const {
  double ns = 0;
  for (size_t phase = 0; phase < phase_count(); ++phase) ns += largest(sums(plane, phase));
  return phase_count() > 1 ? within_tick_ns(moment(plane), ns) : ns;
}

double Replay::yardstick_ns(size_t plane, Where where, const Peers& peers) const {
  return quantile(read(plane, where, peers.few), kYardstickQuantile);
}

void Replay::take_away(Removal& removal, const Scale& scale) {
  if (removal.columns.empty()) removal.columns = phases.pace_columns();
  make_room(removal);
  for (size_t k = 0; k < removal.columns.size(); ++k) take(removal, k, removal.columns[k], scale);
}

void Replay::take_for_good(Removal& removal, const std::function<Scale(size_t)>& scale_of) {
  std::map<size_t, std::vector<size_t>> by_phase;
  for (const size_t column : std::exchange(removal.columns, {}))
    by_phase[phases.phase_of(column)].push_back(column);
  for (const auto& [phase, columns] : by_phase) removal.columns.push_back(columns[0]);
  make_room(removal);
  for (size_t k = 0; const auto& [phase, columns] : by_phase) {
    for (const size_t column : columns) take(removal, k, column, scale_of(column));
    ++k;
  }
}

// Adds what it takes from a column to the removal's lines in that place.
void Replay::take(Removal& removal, size_t column_place, size_t column, const Scale& scale) {
  const size_t phase = phases.phase_of(column);
  for_each_plane(removal.planes.size(), [&](size_t place) {
    const size_t plane = removal.planes[place];
    const std::span<float> line = values_.line(plane, column);
    const std::span<float> own = own_sums(plane, phase);
    float* removed = &removal.ns[removal.offset(place, column_place)];
    std::vector<float> values = gather(line, removal.ranks);
    scale(plane, column, values);
    for_each_rank(removal, [&](size_t i, size_t rank) {
      const float ns = std::exchange(line[rank], values[i]) - values[i];
      removed[i] += ns;
      own[rank] -= ns;
    });
  });
}

void Replay::set_aside(size_t plane, size_t usual) {
  for (size_t column = 0; column < sample.columns(); ++column)
    std::ranges::copy(sample.line(usual, column), values_.line(plane, column).begin());
  for (size_t phase = 0; phase < phase_count(); ++phase)
    std::ranges::copy(sums(usual, phase), own_sums(plane, phase).begin());
  unpaced_ns_[plane] = unpaced_ns_[usual];
  weights_[plane] = 0;
}

void Replay::blur_ticks(size_t reach) {
  reach_ = reach;
  blurred_ns_ = play_ns();
  const auto blur = [&](const std::function<std::span<float>(size_t plane)>& line_of) {
    std::deque<std::vector<float>> before;  // The last few lines as they were.
    for (size_t plane = 0; plane < planes(); ++plane) {
      if (!moment(plane).by_clock) {
        before.clear();
        continue;
      }
      const std::span<float> line = line_of(plane);
      const std::vector<float> own(line.begin(), line.end());
      float count = 1;
      const auto add = [&](std::span<const float> other) {
        std::ranges::transform(line, other, line.begin(), std::plus{});
        ++count;
      };
      std::ranges::for_each(before, add);
      for (size_t next = plane + 1;
           next <= plane + reach && next < planes() && moment(next).by_clock; ++next)
        add(line_of(next));
      for (float& ns : line) ns /= count;
      before.push_back(own);
      if (before.size() > reach) before.pop_front();
    }
  };
  for_each_plane(sample.columns(), [&](size_t column) {
    blur([&](size_t plane) { return values_.line(plane, column); });
  });
  for_each_plane(phase_count(),
                 [&](size_t phase) { blur([&](size_t plane) { return own_sums(plane, phase); }); });
  blurred_ns_ -= play_ns();
}

void Replay::shift(const Cause& cause, float sign, Depth depth) {
  for (const Removal& removal : cause.removals) {
    for_each_plane(removal.planes.size(), [&](size_t place) {
      const size_t plane = removal.planes[place];
      for (size_t k = 0; k < removal.columns.size(); ++k) {
        const auto add_to = [&, ns = &removal.ns[removal.offset(place, k)],
                             share = sign * removal.share(k)](std::span<float> line) {
          for_each_rank(removal, [=](size_t i, size_t rank) { line[rank] += share * ns[i]; });
        };
        add_to(own_sums(plane, phases.phase_of(removal.columns[k])));
        if (depth == Depth::kValues) add_to(values_.line(plane, removal.columns[k]));
      }
    });
  }
}

When Replay::pattern_of(std::vector<uint32_t> members) const {
  std::vector<double> touched(planes());
  for (const uint32_t plane : members) touched[plane] = 1;
  const std::optional<When> when = find_when(touched, 1, kDoubtOfStandIns, steps_);
  const uint64_t period = when && sample.whole() ? when->period : 0;
  return {period > 0 ? When::Shape::kPeriodic : When::Shape::kScattered, std::move(members),
          period};
}

std::vector<double> Replay::weigh(const When& when, Removal& removal) const {
  removal.planes = when.members;
  removal.weights.assign(removal.planes.size(), 0);
  std::vector<double> touched(series.moments.size());
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const size_t plane = sample.plane_for(i);
    const auto found = std::ranges::lower_bound(removal.planes, plane);
    if (found == removal.planes.end() || *found != plane || weights_[plane] == 0) continue;
    // Moments with like tallies may have other ranks behind them.
    const Moment& own = series.moments[i];
    if (i != sample.moment_of(plane) && !removal.ranks.empty()) {
      const bool alike = lists_any(moment(plane), removal.ranks, 1)
                             ? lists_any(own, removal.ranks, kSlowest)
                             : removal.planes.size() >= kLeastUnlistedPlanes;
      if (!alike) continue;
    }
    removal.weights[found - removal.planes.begin()] += own.steps.count;
    touched[i] = 1;
  }
  return touched;
}

void Replay::date(const When& when, Removal& removal, Finding& finding) const {
  const std::vector<double> touched = weigh(when, removal);
  finding.shape = when.shape;
  finding.period = when.period;
  finding.touched_steps = 0;
  for (size_t i = 0; i < touched.size(); ++i) {
    if (touched[i] > 0) finding.touch(series.moments[i].steps);
  }
  const bool has_edges = when.shape == When::Shape::kScattered ||
                         when.shape == When::Shape::kPeriodic || when.shape == When::Shape::kSpell;
  if (!sample.whole() && has_edges) date_by_moments(series, touched, finding);
}

void Replay::date(const When& when, Finding& finding) const {
  Removal of_nobody;
  date(when, of_nobody, finding);
}

std::vector<double> Cause::by_rank(size_t ranks) const {
  std::vector<double> ns(ranks);
  for_each_line(*this, [&](const Removal& removal, size_t, double weight, const float* line) {
    for_each_rank(removal, [&](size_t i, size_t rank) { ns[rank] += weight * line[i]; });
  });
  return ns;
}

std::vector<double> Cause::by_column(size_t columns) const {
  std::vector<double> ns(columns);
  for_each_line(*this,
                [&](const Removal& removal, size_t column, double weight, const float* line) {
                  ns[column] += weight * largest({line, removal.ranks.size()});
                });
  return ns;
}

}  // namespace laggard::analysis
