#include "analysis/sums/excerpt.h"

#include <algorithm>
#include <set>

#include "analysis/patterns/statistics.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// A stretch has at least so many steps, so that it shows a program's rhythms.
constexpr size_t kStepsOfStretch = 256;
constexpr size_t kLeastStretches = 8;
// An excerpt may grow to so many times its steps, and the odd blocks may have as many.
constexpr size_t kMostGrowth = 4;
// An odd block's longest step has so many times the length of a usual block's,
constexpr double kOddOverUsual = 2;
// and so many times that of any block that is not odd. Then no cause lies on both sides.
constexpr double kOddOverRest = 1.3;

double ratio(double whole, double part, double otherwise) {
  return part > 0 ? whole / part : otherwise;
}

// `seen` and `whole` are what the exact sums alone give of the moments, and of all steps.
Account extended(Account found, const Account& seen, const Account& whole, double wall_ns,
                 double times) {
  const auto as_exact = [&](double Account::*part) {
    return ratio(whole.*part, seen.*part, times);
  };
  for (const auto part :
       {&Account::work_ns, &Account::undecided_ns, &Account::untimed_ns, &Account::finished_ns})
    found.*part = seen.*part > 0 ? found.*part * as_exact(part) : whole.*part + times * found.*part;
  for (const auto part :
       {&Account::imbalance_ns, &Account::harmless_ns, &Account::hidden_ns, &Account::uneven_ns})
    found.*part *= as_exact(&Account::imbalance_ns);
  const double waited_ns = std::max(
      wall_ns - found.work_ns - found.undecided_ns - found.untimed_ns - found.finished_ns, 0.0);
  found.imbalance_ns = std::min(found.imbalance_ns, waited_ns);
  const double rest_ns = waited_ns - found.imbalance_ns;
  const double seen_rest_ns =
      found.turns_ns + found.communication_ns + found.held_ns + found.hung_ns;
  for (const auto part :
       {&Account::turns_ns, &Account::communication_ns, &Account::held_ns, &Account::hung_ns,
        &Account::doubtful_ns, &Account::unlisted_ns, &Account::stopped_at_work_ns})
    found.*part *= ratio(rest_ns, seen_rest_ns, 0);
  if (seen_rest_ns <= 0) found.communication_ns = found.doubtful_ns = rest_ns;
  return found;
}

}  // namespace

std::optional<Excerpt> Excerpt::choose(const query::Trace& trace, const RunSums& sums,
                                       const Effort& effort) {
  if (!sums.is_plain) return std::nullopt;
  Excerpt excerpt(trace, sums);
  excerpt.find_odd_blocks(kMostGrowth * effort.steps_of_excerpt);
  size_t steps = std::max(effort.steps_of_excerpt, kLeastStretches * kStepsOfStretch);
  const size_t most_steps = std::min<size_t>(kMostGrowth * steps, sums.totals.saved_steps / 2);
  while (steps <= most_steps && !excerpt.choose_stretches(steps)) steps += steps / 2;
  if (steps > most_steps) return std::nullopt;

  // The findings must know where the run begins and ends, and where its imbalance changes.
  const auto usual =
      filtered(indexes(trace.block_count()), [&](size_t of) { return !excerpt.is_odd_[of]; });
  std::set<size_t> blocks = {usual.front(), usual.back()};
  blocks.insert(excerpt.blocks_.begin(), excerpt.blocks_.end());
  if (const std::optional<Change>& change = sums.tables.change) {
    for (const uint64_t step : {change->step, change->until.value_or(change->step)}) {
      const Range<size_t> near = trace.blocks(widened_by({step, 1}, kSideSteps));
      for (const size_t block : indexes(near.first, near.end())) blocks.insert(block);
    }
  }
  excerpt.blocks_ = filtered(blocks, [&](size_t of) { return !excerpt.is_odd_[of]; });
  return excerpt;
}

void Excerpt::find_odd_blocks(size_t most_steps) {
  const std::vector<BlockSums>& all = sums_->blocks;
  auto order = mapped(indexes(all.size()), std::identity());
  const auto longest_ns = [&](size_t of) { return all[of].longest_ns; };
  std::ranges::stable_sort(order, std::greater{}, longest_ns);
  const double least_ns = kOddOverUsual * longest_ns(order[order.size() / 2]);
  size_t count = 0;
  for (size_t i = 0, steps = 0; i + 1 < order.size() && longest_ns(order[i]) > least_ns; ++i) {
    steps += trace_->block(order[i]).times.size();
    if (steps > most_steps) break;
    if (longest_ns(order[i]) > kOddOverRest * longest_ns(order[i + 1])) count = i + 1;
  }
  for (const size_t block : first_of(order, count)) {
    is_odd_[block] = true;
    odd_totals_ += all[block].totals;
  }
  longest_usual_ns_ = longest_ns(order[count]);
}

// Their mean step must be that of all usual blocks. If it is not, they have missed a cause that is
// worth telling, or have far more than their share of one.
bool Excerpt::choose_stretches(size_t steps) {
  const size_t count = trace_->block_count();
  const size_t length = (kStepsOfStretch * count - 1) / sums_->totals.saved_steps + 1;
  const size_t wanted =
      std::max<size_t>(steps * count / sums_->totals.saved_steps / length, kLeastStretches);
  blocks_.clear();
  for (const size_t place :
       thinned<size_t>(mapped(indexes(count / length), std::identity()), wanted))
    append(blocks_, filtered(indexes(place * length, (place + 1) * length),
                             [&](size_t of) { return !is_odd_[of]; }));
  Totals all, some;
  for (const size_t block : indexes(count))
    all += is_odd_[block] ? Totals() : sums_->blocks[block].totals;
  for (const size_t block : blocks_) some += sums_->blocks[block].totals;
  const auto is_near = [&](double all_ns, double some_ns) {
    return std::abs(all_ns - some_ns * all.steps / some.steps) <
           kLeastSaving / 2 * sums_->totals.wall_ns;
  };
  return some.steps > 0 && is_near(all.wall_ns, some.wall_ns) &&
         is_near(all.work.imbalance_ns(), some.work.imbalance_ns());
}

Series Excerpt::read(std::span<const size_t> blocks) const {
  Series series = begin_series(*trace_, {});
  series.steps = sums_->totals.steps;
  add_blocks(
      *trace_, blocks, [](size_t, const Summary&) {}, series);
  series.has_waits = sums_->totals.has_waits;
  series.source = sums_->totals.source;
  series.add_up();
  series.is_excerpt = true;
  return series;
}

std::optional<Series> Excerpt::read_odd() const {
  const Series& all = sums_->totals;
  const auto added_ns = [&](double all_ns, double odd_ns) {
    return odd_ns - (all_ns - odd_ns) * odd_totals_.steps /
                        (static_cast<double>(all.saved_steps) - odd_totals_.steps);
  };
  if (std::max(added_ns(all.wall_ns, odd_totals_.wall_ns),
               added_ns(all.work.imbalance_ns(), odd_totals_.work.imbalance_ns())) <
      kLeastSaving * all.wall_ns)
    return std::nullopt;
  return read(filtered(indexes(is_odd_.size()), [&](size_t of) { return is_odd_[of]; }));
}

bool Excerpt::is_odd(const Series& odd, const Finding& finding) const {
  double steps = 0;
  for (const Moment& of : std::span(odd.moments).subspan(odd.moment_from(finding.steps.first))) {
    if (of.steps.overlaps(finding.steps) && BlockSums::length_ns(of) > longest_usual_ns_) ++steps;
  }
  // Words that take in the steps between its blocks would speak of steps that were not seen.
  const Range<size_t> blocks = trace_->blocks(finding.steps);
  const bool names_only_its_own = finding.shape == Shape::kPeriodic ||
                                  finding.shape == Shape::kScattered ||
                                  std::ranges::all_of(indexes(blocks.first, blocks.end()),
                                                      [&](size_t of) { return is_odd_[of]; });
  return names_only_its_own && !is_of_load(finding) && 2 * steps >= finding.touched_steps &&
         finding.lost_ns >= kLeastSaving * sums_->totals.wall_ns;
}

Account Excerpt::odd_account(const std::optional<Series>& odd, const Account& found) const {
  const Account exact = account_of(sums_->totals, odd_totals_);
  if (!odd) return exact;
  return extended(found, take_account(*trace_, *odd, trace_->ranks()), exact, odd_totals_.wall_ns,
                  1);
}

// They are taken for one moment, in which the regions have their share of the run's times.
Account Excerpt::account_of(const Series& read, const Totals& totals) const {
  Series one = {.has_waits = read.has_waits, .source = read.source};
  Moment& moment = one.moments.emplace_back();
  moment.steps = {0, 1};
  moment.running_ranks = trace_->ranks();
  one.work = moment.work = totals.work;
  one.recorded_ns = moment.recorded_ns = totals.recorded_ns;
  one.wall_ns = moment.wall_ns = totals.wall_ns;
  const double share = ratio(totals.recorded_ns, sums_->totals.recorded_ns, 0);
  for (const Load& of : sums_->totals.regions) {
    one.regions.push_back({share * of.max_ns, share * of.mean_ns});
    one.loads.emplace_back(one.regions.back());
  }
  return take_account(*trace_, one, trace_->ranks());
}

Series Excerpt::with_all_totals(Series read) const {
  Totals all = totals_in(read, read.steps).second;
  all += odd_totals_;
  read.unread_steps = sums_->totals.saved_steps - read.saved_steps;
  read.saved_steps = sums_->totals.saved_steps;
  read.wall_ns = all.wall_ns;
  read.recorded_ns = all.recorded_ns;
  read.work = sums_->totals.work;
  read.regions = sums_->totals.regions;
  return read;
}

std::pair<Totals, Totals> Excerpt::totals_in(const Series& read, StepRange steps) const {
  Totals seen;
  for (size_t i = read.moment_from(steps.first);
       i < read.moments.size() && read.moments[i].steps.first < steps.end(); ++i)
    seen += Totals::of(read.moments[i]);
  Totals unread;
  const Range<size_t> blocks = trace_->blocks(steps);
  for (const size_t block : indexes(blocks.first, blocks.end())) {
    if (!is_odd_[block] && !read.has_block(*trace_, block)) unread += sums_->blocks[block].totals;
  }
  // Without a clock, the ranks' own sums may have shown that no wait is missing after all.
  if (read.source != sums_->totals.source) {
    unread.recorded_ns *= sum_of(sums_->totals.regions, &Load::mean_ns) / sums_->totals.recorded_ns;
    unread.wall_ns = unread.recorded_ns;
  }
  unread.wall_ns *= read.longest_over_mean;
  return {seen, unread += seen};
}

void Excerpt::extend(const Series& read, Explanation& found) const {
  const size_t first = read.moment_from(found.part.steps.first);
  const size_t end = read.moment_from(found.part.steps.end());
  if (end < read.moments.size())
    found.part.steps.count = read.moments[end].steps.first - found.part.steps.first;
  const auto [seen, whole] = totals_in(read, found.part.steps);
  const double times = ratio(whole.wall_ns, seen.wall_ns, 1);
  const double uneven_times = ratio(whole.work.imbalance_ns(), seen.work.imbalance_ns(), times);
  const Series own = end - first == read.moments.size() ? read : read.slice({first, end - first});
  found.part.wall_ns = whole.wall_ns;
  found.account = extended(found.account, take_account(*trace_, own, trace_->ranks()),
                           account_of(read, whole), whole.wall_ns, times);
  found.leftover.ns *= uneven_times;
  for (double* ns :
       {&found.leftover.lasting_ns, &found.leftover.periodic_ns, &found.leftover.moving_ns})
    *ns *= uneven_times;
  for (Finding& finding : found.findings) extend(read, finding);
  if (std::optional<Remedies>& remedies = found.remedies) {
    remedies->scale_savings(uneven_times);
    if (remedies->advice) remedies->advice->saved_ns *= uneven_times;
    remedies->steps = found.part.steps;
    remedies->saved_steps = std::llround(whole.steps);
  }
}

void Excerpt::extend(const Series& read, Finding& finding) const {
  const auto [seen, whole] = totals_in(read, finding.steps);
  const double times = ratio(whole.steps, seen.steps, 1);
  if (times == 1) return;
  finding.scale_savings(is_of_load(finding)
                            ? ratio(whole.work.imbalance_ns(), seen.work.imbalance_ns(), times)
                            : times);
  // Any other finding quotes the steps that were seen, or their sum.
  if (finding.shape == Shape::kPeriodic || is_of_load(finding) ||
      (finding.claim && finding.shape != Shape::kScattered))
    finding.touched_steps = std::min<uint64_t>(
        std::llround(times * static_cast<double>(finding.touched_steps)), finding.steps.count);
  if (!is_of_load(finding)) finding.measured_steps = std::llround(seen.steps);
}

}  // namespace laggard::analysis
