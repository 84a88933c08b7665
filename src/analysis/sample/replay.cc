#include "analysis/sample/replay.h"

#include <algorithm>
#include <utility>

#include "analysis/sample/passed_delays.h"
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

// Ticks do not show whom ranks wait for, so they may meet as rarely as with this pull.
constexpr double kLoosePull = 0.05;

// A slow transfer is up to so many times the part of it that shows.
constexpr double kMostBeneath = 6;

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
  for_each_rank(removal, [=, share = times * removal.share(k)](size_t i, size_t rank) {
    line[rank] += share * ns[i];
  });
}

// Whether one rank works through the whole run, and has more work than the rest. That sets the
// pace, and the others' full ticks only show where its delays have got to. Barriers between the
// ticks would keep those full, and so let no fix of that rank save anything.
bool is_paced_by_totals(const Replay& replay) {
  if (!replay.series.in_ticks() || !replay.sample.whole() || replay.groups.size() > 1) return false;
  const std::vector<uint32_t>& ranks = replay.groups[0].ranks;
  const std::vector<double> totals = replay.sample.over_run(replay.phases.pace_columns(), ranks);
  const double mean_ns = mean(totals);
  const double most_ns = std::ranges::max(totals);
  if (most_ns <= (1 - kLeastSaving) * replay.series.wall_ns ||
      most_ns - mean_ns <= kLeastExcess * replay.series.wall_ns)
    return false;
  const auto level = [&](size_t, size_t, std::span<float> ns) {
    for (size_t i = 0; i < ranks.size(); ++i)
      ns[ranks[i]] *= static_cast<float>(mean_ns / (totals[i] + 1));
  };
  const double saved_ns =
      replay.play_ns(1, replay.weights()) - replay.play_ns(1, replay.weights(), level);
  return 2 * saved_ns < most_ns - mean_ns;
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

Replay::Replay(const query::Trace& trace, const Series& series, Sample& sample,
               const std::vector<Peers>& groups, const Phases& phases, Coupling coupling)
    : trace(trace),
      series(series),
      sample(sample),
      groups(groups),
      phases(phases),
      values_(sample),
      has_untimed_code_(lacks_time(series, sample, groups)),
      sums_(std::make_unique_for_overwrite<float[]>(planes() * phase_count() * sample.ranks())),
      coupling_(std::move(coupling)) {
  steps_ = mapped(indexes(planes()), [&](size_t plane) { return moment(plane).steps.first; });
  weights_ = mapped(indexes(planes()), [&](size_t plane) { return sample.weight(plane); });
  unpaced_ns_ = by_plane([&](size_t plane) {
    add_up(plane);
    return moment(plane).recorded_ns / moment(plane).steps.count - paced_ns(plane);
  });
  calibrate();
  find_floor();
}

// With barriers, the phases cannot take longer than the steps did. If they do, and the waits do not
// tell why, the pull makes up for it.
void Replay::calibrate() {
  const std::vector<double> slack =
      by_plane([&](size_t plane) { return least_slack_ns(sample, plane, groups, phases); });
  const double transfer_ns =
      over_run([&](size_t plane) { return std::clamp(unpaced_ns_[plane], 0.0, slack[plane]); });
  pull_ = coupling_.waits.empty() ? 1 : 0;
  if (has_barriers() && !series.in_ticks() && series.source != WallSource::kSupposed &&
      !waits_set_pace() &&
      play_ns(1, weights_) + transfer_ns > (1 + kLeastSaving) * series.wall_ns) {
    // It may be anything from one down to next to none, so it is sought by ratios.
    for (int halving = 0; halving < 8; ++halving) {
      const double factor = std::exp2(-std::ldexp(5, -halving));
      if (play_ns(pull_ * factor, weights_) + transfer_ns > series.wall_ns) pull_ *= factor;
    }
  }
  const std::vector<uint32_t> ranks = flattened(mapped(groups, &Peers::ranks));
  double meetings = 0;
  for (size_t plane = 0; plane < planes(); ++plane) {
    const auto meet = [&](size_t of) {
      return coupling_.at(plane * phase_count() + of).joins(ranks);
    };
    meetings += std::ranges::any_of(indexes(phase_count()), meet) ? 1 : pull_;
  }
  horizon_ = planes() / std::max(meetings, 1.0);
  const bool by_totals = is_paced_by_totals(*this) || find_passed_delays(*this);
  if (by_totals) pull_ = 0;
  const double played_ns = play_ns();
  // Ticks of ranks that finish apart hold more work than the mean rank had time for.
  const bool apart = !by_totals && played_ns > (1 + kLeastExcess) * series.recorded_ns;
  looser_pull_ = series.in_ticks() ? (apart ? 0 : kLoosePull) : has_barriers() ? 1 : pull_ / 2;
  // Ranks that end a part of the run early do their waiting in the next.
  waited_ns_ = std::max(series.wall_ns, pull_ == 0 ? played_ns : 0);
  for (const size_t column : phases.pace_columns())
    waited_ns_ = std::max(waited_ns_ - series.regions[column].mean_ns, 0.0);
  const double steady_ns = series.in_ticks() ? 0 : quantile(slack, kRestQuantile) * counted_steps();
  // Where ranks end apart, the last may be held up by transfers that the mean rank does not have.
  const std::vector<size_t> columns = mapped(indexes(sample.columns()), std::identity());
  const double longest_ns =
      pull_ == 0 ? (1 - kLeastSaving) * std::ranges::max(sample.over_run(columns, ranks)) : 0;
  unplayed_ns_ = std::max(std::max(series.recorded_ns, longest_ns) - played_ns - steady_ns, 0.0);
  if (!has_barriers() || series.in_ticks() || is_summed()) return;
  // A transfer that sets the pace seems the longer, the less a step's ranks differ.
  const std::vector<double> uneven = mapped(indexes(planes()), [&](size_t plane) {
    return moment(plane).recorded_ns - moment(plane).work.mean_ns - unpaced_ns_[plane];
  });
  const double deviation_ns = std::sqrt(covariation(unpaced_ns_, unpaced_ns_) / planes());
  unplayed_ns_ +=
      std::max(-correlation(uneven, unpaced_ns_), 0.0) * 2 * deviation_ns * counted_steps();
}

// Some unexplained waiting may be the tip of one rank's slow transfer, which the others' imbalance
// mostly hides. No fix of the work then takes the run below that rank's work and shortest wait.
void Replay::find_floor() {
  if (series.in_ticks() || series.is_unlisted() || unplayed_ns_ < kLeastSaving * series.recorded_ns)
    return;
  const std::vector<uint32_t> ranks = ranks_of(groups);
  auto waits = mapped(thinned<uint32_t>(all_planes(), 2 * kFewPlanes),
                      [&](size_t plane) { return sample.totals(plane, phases.slack, ranks); });
  const std::vector<float> shortest = medians_across(waits, kRestQuantile / 2);
  std::vector<double> ns = sample.over_run(phases.pace_columns(), ranks);
  const double heaviest_ns = std::ranges::max(ns);
  for (size_t i = 0; i < ns.size(); ++i) ns[i] += shortest[i] * counted_steps();
  // Waiting for a rank that always has more work is no transfer.
  floor_ns_ =
      even_ns(weights_) + std::min(std::ranges::max(ns) - heaviest_ns, kMostBeneath * unplayed_ns_);
}

double Replay::play_ns(const Change& change) const {
  if (change) return play_ns(pull_, weights_, change);
  return played_ns_ < 0 ? played_ns_ = play_ns(pull_, weights_) : played_ns_.load();
}

Replay::Times Replay::play(const Change& change) const {
  const double ns = play_ns(change);
  return {ns, looser_pull_ == pull_ ? ns : play_ns(looser_pull_, weights_, change)};
}

// What all seem to wait alike may be the transfer of a few, who then set the pace. Where single
// steps cannot be seen, it is more likely imbalance within a window.
Saving Replay::saving(Times before, Times after) const {
  Saving both =
      Saving{std::max(before[0] - after[0], 0.0)}.holding({std::max(before[1] - after[1], 0.0)});
  const double explained = std::max(1 - unplayed_ns_ / (waited_ns_ + 1), 0.0);
  both.least_ns *= series.in_ticks() || is_summed() ? std::sqrt(explained) : explained * explained;
  // Only much unexplained waiting makes it likely that a slow transfer takes the whole gain.
  const bool is_likely = unplayed_ns_ > kLargeLoss * series.recorded_ns;
  const double above_ns =
      std::max(before[0] - floor_ns_, is_likely ? 0 : both.most_ns / (kRoughly * kRoughly));
  both.least_ns = std::min(both.least_ns, above_ns);
  return both;
}

// A looser coupling leaves some of the measured waiting unexplained, and so shows too little.
Saving Replay::saving_of_all() const {
  const Times before = play();
  const double even = even_ns(weights_) - blurred_ns_;
  Saving all =
      saving(before, {even, before[1] - std::min(before[0] - even, kRoughly * (before[1] - even))});
  // Where nobody works for much of the time, delays inside the waits may be all that puts the ranks
  // out of step.
  // What some rank has more in all is no matter of that.
  if (series.in_ticks() && unplayed_ns_ > kYardstickQuantile * waited_ns_)
    all.least_ns = std::clamp(play_ns(0, weights_) - even_ns(weights_), 0.0, all.least_ns);
  return all;
}

Saving Replay::rough(const Saving& saving, bool is_plain) const {
  if (is_plain && looser_pull_ == pull_ && saving.least_ns > kNotablyLess * saving.most_ns &&
      coupling_.misfit_ns < 2 * kLeastExcess * series.recorded_ns)
    return {saving.ns};
  const double middle_ns = std::sqrt(saving.least_ns * saving.most_ns);
  return saving.holding({middle_ns, middle_ns / kRoughly, middle_ns * kRoughly});
}

// Even ranks never wait for each other, and barriers are the quickest to play.
double Replay::even_ns(std::span<const double> weights) const {
  const auto even_out = [&](size_t, size_t, std::span<float> ns) {
    for (const Peers& peers : groups) {
      const auto mean_ns = static_cast<float>(mean(gather(ns, peers.ranks)));
      for (const uint32_t rank : peers.ranks) ns[rank] = mean_ns;
    }
  };
  return play_ns(groups.size() == 1 && !waits_set_pace() ? 1 : pull_, weights, of_work(even_out));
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
  const auto paced = [&](size_t plane) {
    return weights[plane] == 0 ? 0
                               : paced_ns(plane, change ? work_in(plane) : std::vector<float>());
  };
  if (pull == 1) return dot(weights, by_plane(paced));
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
    for (size_t i = 0; i < ranks.size(); ++i) values[i] += line[ranks[i]];
  }
  return values;
}

// A tick may hold parts of several phases, but lasts no longer for that.
double Replay::paced_ns(size_t plane, std::span<const float> work) const {
  double ns = 0;
  for (size_t phase = 0; phase < phase_count(); ++phase)
    ns += largest(work.empty() ? sums(plane, phase)
                               : work.subspan(phase * sample.ranks(), sample.ranks()));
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
  const auto key = [&](size_t column) { return by_phase ? phases.phase_of(column) : column; };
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
      const std::span<float> line = values_.line(plane, column);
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

double Replay::take_unpaced(size_t plane, double most_ns) {
  const double ns = std::clamp(unpaced_ns_[plane], 0.0, most_ns);
  unpaced_ns_[plane] -= ns;
  return ns;
}

void Replay::set_aside(size_t plane, size_t usual) {
  for (size_t column = 0; column < sample.columns(); ++column)
    std::ranges::copy(sample.line(usual, column), values_.line(plane, column).begin());
  add_up(plane);
  unpaced_ns_[plane] = unpaced_ns_[usual];
  weights_[plane] = 0;
}

void Replay::blur_ticks(size_t reach) {
  reach_ = reach;
  blurred_ns_ = play_ns();
  const auto is_tick = [&](size_t plane) { return moment(plane).by_clock; };
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  for_each_plane(sample.columns(), [&](size_t column) {
    const auto lines =
        mapped(indexes(planes()), [&](size_t of) { return read(of, column, ranks); });
    for (const size_t plane : filtered(indexes(planes()), is_tick)) {
      const auto near = filtered(
          indexes(plane - std::min(plane, reach), std::min(plane + reach + 1, planes())), is_tick);
      const std::span<float> line = values_.line(plane, column);
      std::ranges::fill(line, 0.0F);
      for (const size_t of : near)
        std::ranges::transform(line, lines[of], line.begin(), std::plus{});
      for (float& ns : line) ns /= near.size();
    }
  });
  for_each_plane(planes(), [&](size_t plane) { add_up(plane); });
  blurred_ns_ -= play_ns();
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
        if (depth == Depth::kValues)
          add_to(values_.line(plane, removal.columns[k]), removal, place, k, sign);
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
