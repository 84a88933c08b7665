#include "analysis/sample/replay.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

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

// A few planes show a period or an edge poorly. All the moments that they stand for show it well.
void date_by_moments(const Series& series, std::span<const double> touched, Finding& finding) {
  std::vector<uint64_t> steps;
  for (const Moment& moment : series.moments) steps.push_back(moment.steps.first);
  const std::optional<When> when = find_when(touched, touched, steps, kDoubtOfStandIns);
  if (!when || when->shape == When::Shape::kDrift) return;
  finding.shape = when->shape;
  finding.period = when->period;
  finding.steps.first = steps[when->members.front()];
  finding.steps.count = series.moments[when->members.back()].steps.end() - finding.steps.first;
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
}

size_t Replay::rank_count() const {
  size_t count = 0;
  for (const Peers& peers : groups) count += peers.ranks.size();
  return count;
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
  // A tick may hold parts of several phases, but lasts no longer for that.
  const Moment& own = moment(plane);
  return own.by_clock && phase_count() > 1 ? std::min(ns, own.wall_ns / own.steps.count) : ns;
}

double Replay::yardstick_ns(size_t plane, Where where, const Peers& peers) const {
  return quantile(read(plane, where, peers.few), kYardstickQuantile);
}

void Replay::take_away(Removal& removal, const Scale& scale) {
  const size_t count = removal.ranks.size();
  removal.ns.assign(removal.planes.size() * phase_count() * count, 0);
  for_each_plane(removal.planes.size(), [&](size_t place) {
    const size_t plane = removal.planes[place];
    for (size_t phase = 0; phase < phase_count(); ++phase) {
      float* removed = &removal.ns[(place * phase_count() + phase) * count];
      for (const size_t column : phases.columns[phase]) {
        const std::span<float> line = values_.line(plane, column);
        std::vector<float> values = gather(line, removal.ranks);
        scale(plane, column, values);
        for (size_t i = 0; i < count; ++i)
          removed[i] += std::exchange(line[removal.ranks[i]], values[i]) - values[i];
      }
      const std::span<float> line = own_sums(plane, phase);
      for (size_t i = 0; i < count; ++i) line[removal.ranks[i]] -= removed[i];
    }
  });
}

void Replay::copy_plane(size_t from, size_t to) {
  for (size_t column = 0; column < sample.columns(); ++column)
    std::ranges::copy(sample.line(from, column), values_.line(to, column).begin());
  for (size_t phase = 0; phase < phase_count(); ++phase)
    std::ranges::copy(sums(from, phase), own_sums(to, phase).begin());
  unpaced_ns_[to] = unpaced_ns_[from];
}

void Replay::set_aside(std::span<const uint32_t> idle) {
  const std::vector<uint32_t> others = all_but(idle, planes());
  for (size_t i = 0; i < idle.size() && !others.empty(); ++i) {
    copy_plane(others[others.size() - 1 - i % others.size()], idle[i]);
    weights_[idle[i]] = 0;
  }
}

void Replay::blur_ticks(size_t reach) {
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
    const size_t count = removal.ranks.size();
    for_each_plane(removal.planes.size(), [&](size_t place) {
      for (size_t phase = 0; phase < phase_count(); ++phase) {
        const std::span<float> line = own_sums(removal.planes[place], phase);
        const float* removed = &removal.ns[(place * phase_count() + phase) * count];
        for (size_t i = 0; i < count; ++i) line[removal.ranks[i]] += sign * removed[i];
      }
    });
  }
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

void Cause::add_by_rank(std::vector<double>& by_rank) const {
  for (const Removal& removal : removals) {
    const size_t count = removal.ranks.size();
    const size_t lines = removal.ns.size() / count;
    for (size_t line = 0; line < lines; ++line) {
      const double weight = removal.weights[line * removal.planes.size() / lines];
      for (size_t i = 0; i < count; ++i)
        by_rank[removal.ranks[i]] += weight * removal.ns[line * count + i];
    }
  }
}

void name_the_heavier(std::span<const double> by_rank, size_t peers, Finding& finding) {
  const double even_ns = sum(by_rank) / peers;
  finding.ranks.clear();
  for (uint32_t rank = 0; rank < by_rank.size(); ++rank) {
    if (by_rank[rank] > even_ns) finding.ranks.push_back(rank);
  }
}

}  // namespace laggard::analysis
