#include "analysis/sample/replay.h"

#include <algorithm>
#include <utility>

#include "analysis/sample/ticks.h"
#include "model/check.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Ranks that the exact lists do not show must stand out in so many planes, before those may stand
// for other moments too.
constexpr size_t kLeastUnlistedPlanes = 4;

// A moment is unlike its stand-in if the slow ranks there had over so many times its excess.
constexpr double kLeastLikeness = 3;

// The noise in whether a moment was touched, which is one or zero.
constexpr double kDoubtOfStandIns = 0.25;

// The most by which any of the ranks can have been over the mean in a step, by the exact list.
double most_excess_ns(const Moment& moment, std::span<const uint32_t> ranks) {
  const std::span<const RankValue> list = moment.slowest();
  const auto found = std::find_if(list.begin(), list.end() - 1, [&](const RankValue& entry) {
    return std::ranges::binary_search(ranks, entry.rank);
  });
  return (static_cast<double>(found->ns) - moment.work.mean_ns) / moment.steps.count;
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

void add_to(std::span<float> line, const Removal& removal, size_t place, size_t k, float times) {
  const float* ns = &removal.ns[removal.offset(place, k)];
  if (are_consecutive(removal.ranks))
    return add_line({ns, removal.ranks.size()}, line.subspan(removal.ranks[0]),
                    times * removal.share(k));
  for_each_rank(removal, [=, share = times * removal.share(k)](size_t i, size_t rank) {
    line[rank] += share * ns[i];
  });
}

void trade_back(const Trade& trade, size_t plane, Sample& values) {
  std::vector<float> sums(values.ranks());
  values.add_up(plane, trade.for_columns, sums);
  const std::span<float> own = values.edit(plane, trade.column);
  for (const size_t column : trade.for_columns) {
    const std::span<float> line = values.edit(plane, column);
    for (size_t i = 0; i < line.size(); ++i)
      line[i] += std::min(own[i], trade.most_ns) * line[i] / (sums[i] + 1);
  }
  for (float& ns : own) ns = std::max(ns - trade.most_ns, 0.0F);
}

// One rank's share of the exact mean is small among many, but must bear its decoded values out.
bool lacks_time(const Series& series, const Sample& sample, const std::vector<Peers>& groups) {
  if (series.source != WallSource::kClock || !series.has_waits) return false;
  const double mean_ns = series.wall_ns - series.recorded_ns;
  if (mean_ns > kLeastSaving * series.wall_ns) return true;
  const std::vector<uint32_t> ranks = ranks_of(groups);
  const std::vector<double> sums =
      sample.over_run(mapped(indexes(sample.columns()), std::identity()), ranks);
  const double most_ns = median(sums) - std::ranges::min(sums);
  return most_ns > 2 * kLeastExcess * series.wall_ns && 2 * mean_ns * ranks.size() > most_ns;
}

}  // namespace

Replay::Replay(const Input& input, const Waits& waits)
    : trace(input.trace),
      series(input.series),
      recorded(input.sample),
      groups(input.groups),
      phases(waits.phases),
      trades(waits.trades),
      values_(input.sample),
      has_untimed_code_(lacks_time(series, recorded, groups)),
      sums_(large_array(planes() * phase_count() * sample.ranks())),
      bounds_{waits.models} {
  steps_ = mapped(indexes(planes()), [&](size_t plane) { return moment(plane).steps.first; });
  weights_ = mapped(indexes(planes()), [&](size_t plane) { return sample.weight(plane); });
  for (const size_t column : phases.slack) {
    for (size_t plane = 0; phases.phase_of(column) < phase_count() && plane < planes(); ++plane)
      std::ranges::fill(values_.edit(plane, column), 0.0F);
  }
  for (const SlowTransfers& slow : waits.transfers) {
    const std::span<float> line = values_.edit(slow.plane, slow.column);
    for (size_t i = 0; i < slow.ranks.size(); ++i) line[slow.ranks[i]] = slow.ns[i];
  }
  unpaced_ns_ = by_plane([&](size_t plane) {
    for (const Trade& of : trades) trade_back(of, plane, values_);
    add_up(plane);
    return moment(plane).recorded_ns / moment(plane).steps.count - paced_ns(plane);
  });
  bounds_ = find_bounds(*this, waits);
  played_ns_ = -1;
}

Replay::Replay(const Replay& original)
    : trace(original.trace),
      series(original.series),
      recorded(original.recorded),
      groups(original.groups),
      phases(original.phases),
      trades(original.trades),
      values_(original.values_),
      has_untimed_code_(original.has_untimed_code_),
      steps_(original.steps_),
      weights_(original.weights_),
      sums_(large_array(planes() * phase_count() * sample.ranks())),
      unpaced_ns_(original.unpaced_ns_),
      bounds_(original.bounds_),
      blurred_ns_(original.blurred_ns_),
      reach_(original.reach_),
      blurred_(original.blurred_) {
  for_each_plane(planes(), [&](size_t plane) {
    std::ranges::copy(original.all_sums(plane), own_sums(plane, 0).data());
  });
}

double Replay::play_ns(const Change& change) const {
  if (change) return play_ns(model(), weights_, change);
  return played_ns_ < 0 ? played_ns_ = play_ns(model(), weights_) : played_ns_.load();
}

Replay::Times Replay::play(const Change& change, std::span<const double> touched) const {
  return query::parallel_map(bounds_.models.size(), [&](size_t i) {
    const WaitModel& model = bounds_.models[i];
    if (!touched.empty() && model.has_barriers()) return play_ns(model, touched, change);
    return i == 0 ? play_ns(change) : play_ns(model, weights_, change);
  });
}

Saving Replay::saving(const Times& before, const Times& after) const {
  Saving all = {std::max(before[0] - after[0], 0.0)};
  for (size_t i = 1; i < before.size(); ++i)
    all = all.holding({std::max(before[i] - after[i], 0.0)});
  return bounds_.widened(all);
}

Saving Replay::saving_of_all() const {
  Times after = play(evened());
  // Ranks that stay on in a wait may hold even ranks up for this long.
  const double held_ns = std::ranges::max(after) - after[0];
  after[0] -= blurred_ns_;
  const Saving all = saving(play(), after);
  if (!series.in_ticks()) return all;
  // Ranks that are merely out of step differ from tick to tick too, but their totals do not. And
  // whoever waits for whom, even work saves all waiting that is not for a transfer.
  const WaitModel apart = model().pulled(0);
  const double totals_ns =
      std::max(play_ns(apart, weights_) - play_ns(apart, weights_, evened()), 0.0);
  const double sure_ns = (1 - bounds_.doubt) * all.ns - bounds_.transfers_ns;
  return {all.ns,
          std::min(std::max(std::min(all.least_ns, totals_ns), sure_ns),
                   std::max(all.ns - held_ns, 0.0)),
          std::max(all.most_ns, totals_ns)};
}

Replay::Change Replay::evened() const {
  return of_work([this](size_t, size_t, std::span<float> ns) {
    for (const Peers& peers : groups) {
      const auto mean_ns = static_cast<float>(mean(gather(ns, peers.ranks)));
      for (const uint32_t rank : peers.ranks) ns[rank] = mean_ns;
    }
  });
}

// Even ranks never wait for each other, and barriers are the quickest to play.
double Replay::even_ns(std::span<const double> weights) const {
  return play_ns(groups.size() == 1 && !waits_set_pace() ? model().pulled(1) : model(), weights,
                 evened());
}

bool Replay::waits_set_pace() const {
  return std::ranges::any_of(phases.pace_columns(), [&](size_t of) { return is_wait(trace, of); });
}

std::vector<float> Replay::work_of(size_t plane, size_t phase) const {
  std::vector<float> ns(sums(plane, phase).begin(), sums(plane, phase).end());
  for (const size_t column : phases.columns[phase]) {
    if (is_wait(trace, column))
      std::ranges::transform(ns, sample.line(plane, column), ns.begin(), std::minus{});
  }
  return ns;
}

Replay::Change Replay::of_work(Change change) const {
  if (!waits_set_pace()) return change;
  return [this, change = std::move(change)](size_t plane, size_t phase, std::span<float> ns) {
    std::vector<float> work = work_of(plane, phase);
    std::ranges::transform(ns, work, ns.begin(), std::minus{});
    change(plane, phase, work);
    std::ranges::transform(ns, work, ns.begin(), std::plus{});
  };
}

double Replay::play_ns(const WaitModel& model, std::span<const double> weights,
                       const Change& change) const {
  LAGGARD_CHECK(weights.size() == planes());
  const size_t ranks = sample.ranks();
  const bool some_leave = !trace.presence().all_stay();
  const auto changed = [&](size_t plane) {
    std::vector<float> work(all_sums(plane).begin(), all_sums(plane).end());
    for (size_t phase = 0; phase < phase_count(); ++phase) {
      const std::span own = std::span(work).subspan(phase * ranks, ranks);
      if (change) change(plane, phase, own);
      for (uint32_t rank = 0; some_leave && rank < ranks; ++rank)
        own[rank] = trace.presence().has(rank, steps_[plane]) ? own[rank] : 0;
    }
    return work;
  };
  const bool differs = change || some_leave;
  if (model.has_barriers()) {
    return dot(weights, by_plane([&](size_t plane) {
                 if (weights[plane] == 0) return 0.0;
                 return differs ? paced_ns(model, plane, changed(plane))
                                : paced_ns(model, plane, all_sums(plane));
               }));
  }
  double ns = 0;
  std::vector<float> clocks(ranks);
  const auto play = [&](size_t plane, std::span<const float> work) {
    const double played_ns = model.play(plane, work, clocks);
    ns += weights[plane] * (model.met.empty() ? played_ns : within_tick(plane, played_ns));
  };
  if (differs) query::parallel_in_order(planes(), changed, play);
  for (size_t plane = 0; !differs && plane < planes(); ++plane) play(plane, all_sums(plane));
  return ns;
}

std::vector<uint32_t> Replay::planes_with(Where where) const {
  return filtered(all_planes(), [&](uint32_t plane) {
    return series.load_of(sample.moment_of(plane), where).max_ns > 0;
  });
}

std::vector<double> Replay::by_plane(const Figure& figure) const {
  std::vector<double> figures(planes());
  for_each_plane(planes(), [&](size_t plane) { figures[plane] = figure(plane); });
  return figures;
}

std::span<float> Replay::own_sums(size_t plane, size_t phase) const {
  return {&sums_[(plane * phase_count() + phase) * sample.ranks()], sample.ranks()};
}

void Replay::add_up(size_t plane) {
  played_ns_ = -1;
  for (size_t phase = 0; phase < phase_count(); ++phase)
    sample.add_up(plane, phases.columns[phase], own_sums(plane, phase));
}

std::vector<float> Replay::read(size_t plane, Where where, std::span<const uint32_t> ranks) const {
  std::vector<float> values = gather(where ? sample.line(plane, *where) : sums(plane, 0), ranks);
  for (size_t phase = 1; !where && phase < phase_count(); ++phase) {
    const std::span<const float> line = sums(plane, phase);
    add_line(gather(line, ranks), values);
  }
  return values;
}

// A tick may hold parts of several phases, but lasts no longer for that.
double Replay::within_tick(size_t plane, double ns) const {
  const Moment& own = moment(plane);
  return own.by_clock && phase_count() > 1 ? std::min(ns, own.wall_ns / own.steps.count) : ns;
}

double Replay::yardstick_ns(size_t plane, Where where, const Peers& peers) const {
  return quantile(read(plane, where, peers.few), kYardstickQuantile);
}

void Replay::take_away(Removal& removal, const Scale& scale) {
  if (removal.columns.empty()) removal.columns = phases.pace_columns();
  take_away(removal, false, [&](size_t) { return scale; });
}

void Replay::take_away(Removal& removal, bool by_phase,
                       const std::function<Scale(size_t)>& scale_of) {
  LAGGARD_CHECK(removal.weights.size() == removal.planes.size());
  played_ns_ = -1;
  const std::vector<size_t> columns = std::exchange(removal.columns, {});
  const auto key = [&](size_t column) {
    return by_phase && !is_wait(trace, column) ? phases.phase_of(column) : phase_count() + column;
  };
  const auto place_of = [&](size_t column) -> size_t {
    return std::ranges::find(removal.columns, key(column), key) - removal.columns.begin();
  };
  for (const size_t column : columns) {
    if (place_of(column) == removal.columns.size()) removal.columns.push_back(column);
  }
  removal.ns.assign(removal.offset(removal.planes.size(), 0), 0);
  for (const size_t column : columns) {
    for_each_plane(removal.planes.size(), [&, scale = scale_of(column), k = place_of(column),
                                           phase = phases.phase_of(column)](size_t place) {
      const size_t plane = removal.planes[place];
      const std::span<float> line = values_.edit(plane, column);
      const std::span<float> own = own_sums(plane, phase);
      float* removed = &removal.ns[removal.offset(place, k)];
      std::vector<float> values = gather(line, removal.ranks);
      scale(plane, column, values);
      for_each_rank(removal, [&](size_t i, size_t rank) {
        const float ns = std::exchange(line[rank], values[i]) - values[i];
        removed[i] += ns;
        own[rank] -= ns;
      });
    });
  }
}

void Replay::measure(Removal& removal, const Scale& scale) const {
  LAGGARD_CHECK(removal.weights.size() == removal.planes.size());
  if (removal.columns.empty()) removal.columns = phases.pace_columns();
  removal.ns.assign(removal.offset(removal.planes.size(), 0), 0);
  for_each_plane(removal.planes.size(), [&](size_t place) {
    for (size_t k = 0; k < removal.columns.size(); ++k) {
      const std::vector<float> before =
          read(removal.planes[place], removal.columns[k], removal.ranks);
      std::vector<float> after = before;
      scale(removal.planes[place], removal.columns[k], after);
      std::ranges::transform(before, after, removal.ns.begin() + removal.offset(place, k),
                             std::minus{});
    }
  });
}

void Replay::take(const Cause& cause) {
  take_again(cause);
  for (const auto& [plane, ns] : cause.unpaced_ns)
    unpaced_ns_[plane] -= std::clamp(unpaced_ns_[plane], 0.0, ns);
  for (const auto& [plane, usual] : cause.stand_ins) {
    for (size_t column = 0; column < sample.columns(); ++column)
      std::ranges::copy(sample.line(usual, column), values_.edit(plane, column).begin());
    add_up(plane);
    unpaced_ns_[plane] = unpaced_ns_[usual];
    weights_[plane] = 0;
  }
}

void Replay::blur_ticks(size_t reach) {
  reach_ = reach;
  blurred_ns_ = play_ns();
  const auto seen = std::make_shared<Sample>(recorded);
  for (Sample* values : {&values_, seen.get()}) average_ticks(series, reach, *values);
  blurred_ = seen;
  for_each_plane(planes(), [&](size_t plane) { add_up(plane); });
  blurred_ns_ -= play_ns();
  bounds_.hidden_ns += std::max(blurred_ns_, 0.0);
}

Replay::Change Replay::shifted(const Cause& cause, float times) const {
  std::vector<std::vector<std::tuple<const Removal*, size_t, size_t>>> lines(planes() *
                                                                             phase_count());
  for (const Removal& removal : cause.removals) {
    for (size_t k = 0; k < removal.columns.size(); ++k) {
      const size_t phase = phases.phase_of(removal.columns[k]);
      for (size_t place = 0; place < removal.planes.size(); ++place)
        lines[removal.planes[place] * phase_count() + phase].emplace_back(&removal, place, k);
    }
  }
  return [this, times, lines = std::move(lines)](size_t plane, size_t phase, std::span<float> ns) {
    for (const auto& [removal, place, k] : lines[plane * phase_count() + phase])
      add_to(ns, *removal, place, k, times);
  };
}

void Replay::shift(const Cause& cause, float sign, Depth depth) {
  played_ns_ = -1;
  for (const Removal& removal : cause.removals) {
    for_each_plane(removal.planes.size(), [&](size_t place) {
      const size_t plane = removal.planes[place];
      for (size_t k = 0; k < removal.columns.size(); ++k) {
        add_to(own_sums(plane, phases.phase_of(removal.columns[k])), removal, place, k, sign);
        // Work is told from slow transfers by the values of those, so they are always kept up.
        if (depth == Depth::kValues || is_wait(trace, removal.columns[k]))
          add_to(values_.edit(plane, removal.columns[k]), removal, place, k, sign);
      }
    });
  }
}

void Replay::apply(const Change& change) {
  played_ns_ = -1;
  for_each_plane(planes(), [&](size_t plane) {
    for (size_t phase = 0; phase < phase_count(); ++phase)
      change(plane, phase, own_sums(plane, phase));
  });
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
      const bool alike = std::ranges::binary_search(removal.ranks, moment(plane).entries[0].rank)
                             ? kLeastLikeness * most_excess_ns(own, removal.ranks) >=
                                   most_excess_ns(moment(plane), removal.ranks)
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
  const bool has_holes = !removal.ranks.empty() && mean(touched) < kNearlyWhole;
  const bool has_edges =
      when.shape == When::Shape::kAlways ? has_holes : when.shape != When::Shape::kDrift;
  if (sample.whole() || !has_edges) return;
  // A few planes show a period or an edge poorly. All the moments that they stand for show it well.
  const auto steps = mapped(series.moments, [](const Moment& of) { return of.steps.first; });
  if (const std::optional<When> seen = find_when(touched, 1, kDoubtOfStandIns, steps)) {
    std::tie(finding.shape, finding.period) = std::tie(seen->shape, seen->period);
    if (seen->shape == When::Shape::kAlways && has_holes) finding.shape = When::Shape::kScattered;
    const uint64_t first = steps[seen->members.front()];
    finding.steps = {first, series.moments[seen->members.back()].steps.end() - first};
  }
}

std::vector<double> Cause::add_up(size_t count, bool by_rank) const {
  std::vector<double> ns(count);
  for (const Removal& removal : removals) {
    for (size_t i = 0; i < removal.planes.size() * removal.columns.size(); ++i) {
      const size_t place = i / removal.columns.size();
      const size_t k = i % removal.columns.size();
      const double weight = removal.weights[place] * removal.share(k);
      const std::span line(&removal.ns[removal.offset(place, k)], removal.ranks.size());
      if (!by_rank) ns[removal.columns[k]] += weight * largest(line);
      if (by_rank)
        for_each_rank(removal, [&](size_t at, size_t rank) { ns[rank] += weight * line[at]; });
    }
  }
  return ns;
}

}  // namespace laggard::analysis
