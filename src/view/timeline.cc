#include "view/timeline.h"

#include <algorithm>
#include <mutex>
#include <tuple>

#include "model/sequences.h"
#include "query/describe.h"
#include "query/means.h"

namespace laggard::view {
namespace {

// The order does not matter. Until all are merged, the averages are sums.
void merge(TimelineBin& into, const TimelineBin& part) {
  if (into.saved_steps == 0) {
    into = part;
    return;
  }
  if (std::tuple(part.worst_imbalance_ns, into.worst_step) >
      std::tuple(into.worst_imbalance_ns, part.worst_step)) {
    into.worst_imbalance_ns = part.worst_imbalance_ns;
    into.worst_step = part.worst_step;
  }
  into.saved_steps += part.saved_steps;
  into.widened_steps += part.widened_steps;
  into.work_steps += part.work_steps;
  into.unlisted_steps += part.unlisted_steps;
  into.loosened_steps += part.loosened_steps;
  into.clock_steps += part.clock_steps;
  into.first_ns = std::min(into.first_ns, part.first_ns);
  into.end_ns = std::max(into.end_ns, part.end_ns);
  into.mean_ns += part.mean_ns;
  into.imbalance_ns += part.imbalance_ns;
  into.waits_ns += part.waits_ns;
  into.length_ns += part.length_ns;
  into.slowest_ns = std::max(into.slowest_ns, part.slowest_ns);
  into.longest_ns = std::max(into.longest_ns, part.longest_ns);
}

// Some of a listing's steps, which ran at these times.
TimelineBin part_of(const Listing& listing, std::span<const query::StepTime> times) {
  const auto steps = static_cast<double>(times.size());
  const double share = listing.per_step(1);
  const double traced_ns = share * (listing.load.mean_ns + listing.waits_ns);
  TimelineBin part{.saved_steps = times.size(),
                   .unlisted_steps = listing.steps.count > 1 ? times.size() : 0,
                   .first_ns = times.front().begin_ns(),
                   .end_ns = times.back().end_ns,
                   .mean_ns = steps * share * listing.load.mean_ns,
                   .imbalance_ns = steps * share * listing.load.imbalance_ns(),
                   .waits_ns = steps * share * listing.waits_ns,
                   .slowest_ns = share * listing.load.max_ns,
                   .worst_imbalance_ns = share * listing.load.imbalance_ns(),
                   .worst_step = times.front().step};
  for (const query::StepTime& time : times) {
    const double length_ns = std::max(static_cast<double>(time.wall_ns), traced_ns);
    part.length_ns += length_ns;
    part.longest_ns = std::max(part.longest_ns, length_ns);
  }
  return part;
}

// One block's share of a bin.
TimelineBin part_of(const query::Trace& trace, const query::Block& block, const Sketch& sketch,
                    StepRange steps) {
  TimelineBin part;
  auto time = std::ranges::lower_bound(block.times, steps.first, {}, &query::StepTime::step);
  const Range<size_t> finest = sketch.finest().overlapping(steps);
  for (const Listing& listing : sketch.finest().all().subspan(finest.first, finest.count)) {
    const auto end = time + static_cast<ptrdiff_t>(listing.steps.within(steps).count);
    merge(part, part_of(listing, {std::exchange(time, end), end}));
  }
  const Range<size_t> windows = sketch.windows.overlapping(steps);
  for (const Listing& window : sketch.windows.all().subspan(windows.first, windows.count)) {
    if (window.steps.count > 1) part.widened_steps += window.steps.within(steps).count;
  }
  if (block.shape.work_steps) part.work_steps = part.widened_steps;
  if (query::is_loosened(trace, block)) part.loosened_steps = part.saved_steps;
  if (block.cut() == query::Cut::kClock) part.clock_steps = part.saved_steps;
  return part;
}

void add_totals(const Totals& totals, std::span<const Listing> listings, BinnedTimeline& timeline) {
  if (listings.empty()) return;
  for (const Listing& listing : listings) timeline.saved_steps += listing.steps.count;
  const uint64_t first = std::min(timeline.steps.first, listings.front().steps.first);
  timeline.steps = {first, std::max(timeline.steps.end(), listings.back().steps.end()) - first};
  // A sketch made from a later state of a live run may know more regions.
  for (size_t i = 0; i < std::min(totals.size(), timeline.totals.size()); ++i)
    timeline.totals[i] += totals[i];
}

// Each region's mean over its workers, in some of a block's listings, whose `totals` are known.
std::vector<double> means_among(const query::Trace& trace, const Workers& workers, size_t block,
                                const Listings& finest, Range<size_t> shown, const Totals& totals) {
  std::vector<double> means_ns(trace.regions().size());
  const auto add = [&](StepRange steps, const Totals& of) {
    const double running = trace.mean_running(steps);
    for (size_t column = 0; column < std::min(means_ns.size(), of.size() - 1); ++column) {
      if (const std::vector<RankRange>* ranks = workers.in(trace, column))
        means_ns[column] +=
            workers.share_in(trace, column, steps.first) *
            query::mean_among(trace, *ranks, steps, running * of[1 + column].mean_ns);
    }
  };
  const StepRange steps = trace.block(block).steps();
  if (trace.running_ranks(steps.first) == trace.running_ranks(steps.end() - 1) &&
      workers.are_steady_in(steps)) {
    add(steps, totals);
    return means_ns;
  }
  const query::Figures figures(trace, block, kAllRanks);
  for (size_t place = shown.first; place < shown.end(); ++place)
    add(finest.all()[place].steps, sum_totals(trace, figures, kAllRanks, finest, {place, 1}));
  return means_ns;
}

}  // namespace

BinnedTimeline make_timeline(const query::Trace& trace, Library& library, Series series,
                             const StepBins& across, Scope scope, const Workers* workers) {
  BinnedTimeline timeline;
  timeline.decoded = !is_exact(trace, scope) || is_sampled(trace, series) ||
                     (series && trace.may_have_folded(*series, across.steps()));
  timeline.bins.resize(across.count());
  timeline.steps = across.steps().within({0, trace.steps()});
  timeline.totals.resize(trace.regions().size() + 1);
  timeline.among_workers = mapped(indexes(trace.regions().size()), [&](size_t column) {
    const std::vector<RankRange>* ranks = workers ? workers->in(trace, column) : nullptr;
    return BinnedTimeline::Among{ranks ? count_of(*ranks) : 0};
  });
  std::mutex mutex;
  const auto add = [&](size_t block, const Sketch& sketch) {
    const Listings& finest = sketch.finest();
    const Range<size_t> shown = finest.overlapping(across.steps());
    // A sketch has only the whole block's totals, so the view's two ends are summed afresh.
    const Totals totals =
        shown.count == finest.all().size()
            ? sketch.totals
            : sum_totals(trace, query::Figures(trace, block, scope), scope, finest, shown);
    const std::vector<double> means_ns =
        workers ? means_among(trace, *workers, block, finest, shown, totals)
                : std::vector<double>();
    across.split(trace.block(block).steps(), [&](size_t bin, StepRange steps) {
      const TimelineBin part = part_of(trace, trace.block(block), sketch, steps);
      const std::scoped_lock lock(mutex);
      timeline.decoded |= trace.has_outdated_totals(block) && !query::lists_hold_every_rank(trace);
      if (part.saved_steps > 0) merge(timeline.bins[bin], part);
    });
    const std::scoped_lock lock(mutex);
    add_totals(totals, finest.all().subspan(shown.first, shown.count), timeline);
    for (size_t column = 0; column < means_ns.size(); ++column)
      timeline.among_workers[column].mean_ns += means_ns[column];
  };
  Attempts attempts;
  library.for_each_sketch(
      trace, blocks_in(trace, across.steps()), series, scope, attempts,
      [&](size_t block, const Sketch& of) { attempts.run([&] { add(block, of); }); });
  across.split({0, trace.steps()}, [&](size_t place, StepRange steps) {
    TimelineBin& bin = timeline.bins[place];
    bin.first_step = steps.first;
    bin.gap_steps = steps.count - bin.saved_steps;
    timeline.exact = timeline.exact && bin.unlisted_steps == 0;
    for (double* sum : {&bin.mean_ns, &bin.imbalance_ns, &bin.waits_ns, &bin.length_ns})
      *sum /= static_cast<double>(std::max<uint64_t>(1, bin.saved_steps));
  });
  timeline.problem = attempts.problem();
  return timeline;
}

}  // namespace laggard::view
