#include "analysis/sample/replay.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "analysis/patterns/statistics.h"
#include "analysis/sample/coupling.h"
#include "model/check.h"

namespace laggard::analysis {
namespace {

// Ranks that the exact lists do not show must stand out in so many planes, before those may stand
// for other moments too.
constexpr size_t kLeastUnlistedPlanes = 4;

// The noise in whether a moment was touched, which is one or zero.
constexpr double kDoubtOfStandIns = 0.25;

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

// A field touches every rank, and a loop over consecutive ones can use vectors.
template <typename Visit>
void for_each_rank(const Removal& removal, const Visit& visit) {
  const std::span<const uint32_t> ranks = removal.ranks;
  if (removal.is_consecutive) {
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
        visit(removal, removal.columns[k], removal.weights[place],
              &removal.ns[removal.offset(place, k)]);
    }
  }
}

}  // namespace

Replay::Replay(const query::Trace& trace, const Series& series, Sample& sample,
               const std::vector<Peers>& groups, const Phases& phases)
    : trace(trace),
      series(series),
      sample(sample),
      groups(groups),
      phases(phases),
      values_(sample),
      sums_(std::make_unique_for_overwrite<float[]>(planes() * phase_count() * sample.ranks())) {
  for (size_t plane = 0; plane < planes(); ++plane) {
    steps_.push_back(moment(plane).steps.first);
    weights_.push_back(sample.weight(plane));
  }
  unpaced_ns_ = by_plane([&](size_t plane) {
    for (size_t phase = 0; phase < phase_count(); ++phase)
      sample.add_up(plane, phases.columns[phase], own_sums(plane, phase));
    return moment(plane).recorded_ns / moment(plane).steps.count - paced_ns(plane);
  });
  horizon_ = fit_horizon();
}

// With a barrier, the most work and the least waiting add up to the step. If they come to more, the
// ranks have not all waited for the slowest.
double Replay::fit_horizon() const {
  if (series.in_ticks() || series.source == WallSource::kSupposed) return 1;
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  const double transfer_ns = over_run([&](size_t plane) {
    std::vector<float> waits(ranks.size());
    sample.add_up(plane, phases.slack, waits);
    double ns = INFINITY;
    for (const Peers& peers : groups)
      ns = std::min<double>(ns, std::ranges::min(gather(waits, peers.ranks)));
    // A step's share of a window's waits says nothing of who came last in it.
    const Moment& own = moment(plane);
    const bool shared = trace.windows(own.steps).front().steps.count > 1;
    return shared ? std::clamp((own.recorded_ns - own.work.max_ns) / own.steps.count, 0.0, ns) : ns;
  });
  const double took_ns =
      over_run([&](size_t plane) { return moment(plane).wall_ns / moment(plane).steps.count; });
  const Coupling totals(planes(), ranks.size(), [&](size_t plane, std::span<float> line) {
    std::ranges::transform(read(plane, std::nullopt, ranks), line.begin(),
                           [&](float ns) { return static_cast<float>(weights_[plane] * ns); });
  });
  if (totals.time_ns(1) + transfer_ns < (1 + kLeastSaving) * took_ns) return 1;
  return totals.horizon_for(took_ns - transfer_ns);
}

double Replay::play_ns(double horizon, std::span<const double> weights,
                       const Change& change) const {
  LAGGARD_CHECK(weights.size() == planes());
  const auto write = [&](size_t plane, size_t phase, std::span<float> line) {
    std::ranges::copy(sums(plane, phase), line.begin());
    if (change) change(plane, phase, line);
  };
  double ns = 0;
  for (size_t phase = 0; horizon > 1 && phase < phase_count(); ++phase) {
    ns += Coupling(planes(), sample.ranks(), [&](size_t plane, std::span<float> line) {
            write(plane, phase, line);
            for (float& value : line) value *= static_cast<float>(weights[plane]);
          }).time_ns(horizon);
  }
  if (horizon > 1) return ns;
  return sum(by_plane([&](size_t plane) {
    if (weights[plane] == 0 || !change)
      return weights[plane] == 0 ? 0 : weights[plane] * paced_ns(plane);
    std::vector<float> line(sample.ranks());
    double step_ns = 0;
    for (size_t phase = 0; phase < phase_count(); ++phase) {
      write(plane, phase, line);
      step_ns += largest(line);
    }
    return weights[plane] * (phase_count() > 1 ? within_tick_ns(moment(plane), step_ns) : step_ns);
  }));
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
  LAGGARD_CHECK(removal.weights.size() == removal.planes.size());
  if (removal.columns.empty()) removal.columns = phases.pace_columns();
  const auto skips = [](uint32_t rank, uint32_t next) { return next != rank + 1; };
  removal.is_consecutive = !removal.ranks.empty() &&
                           std::ranges::adjacent_find(removal.ranks, skips) == removal.ranks.end();
  removal.ns.assign(removal.offset(removal.planes.size(), 0), 0);
  for_each_plane(removal.planes.size(), [&](size_t place) {
    const size_t plane = removal.planes[place];
    for (size_t k = 0; k < removal.columns.size(); ++k) {
      const size_t column = removal.columns[k];
      const std::span<float> line = values_.line(plane, column);
      const std::span<float> own = own_sums(plane, phases.phase_of(column));
      float* removed = &removal.ns[removal.offset(place, k)];
      std::vector<float> values = gather(line, removal.ranks);
      scale(plane, column, values);
      for_each_rank(removal, [&](size_t i, size_t rank) {
        removed[i] = std::exchange(line[rank], values[i]) - values[i];
        own[rank] -= removed[i];
      });
    }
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
}

void Replay::shift(const Cause& cause, float sign) {
  for (const Removal& removal : cause.removals) {
    for_each_plane(removal.planes.size(), [&](size_t place) {
      const size_t plane = removal.planes[place];
      for (size_t k = 0; k < removal.columns.size(); ++k) {
        const std::span<float> line = values_.line(plane, removal.columns[k]);
        const std::span<float> own = own_sums(plane, phases.phase_of(removal.columns[k]));
        const float* removed = &removal.ns[removal.offset(place, k)];
        for_each_rank(removal, [=](size_t i, size_t rank) {
          line[rank] += sign * removed[i];
          own[rank] += sign * removed[i];
        });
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
    if (touched[i] == 0) continue;
    const StepRange steps = series.moments[i].steps;
    if (finding.touched_steps == 0) finding.steps.first = steps.first;
    finding.steps.count = steps.end() - finding.steps.first;
    finding.touched_steps += steps.count;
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
