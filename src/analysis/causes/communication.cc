#include "analysis/causes/communication.h"

#include <algorithm>
#include <functional>

#include "model/error.h"
#include "query/calls.h"

namespace laggard::analysis {
namespace {

// A trace that counts no calls cannot show that the site is called once a step.
constexpr double kLargeLossUncounted = 2 * kLargeLoss;
// No usable link is slower. So many bytes explain a stay, even where ranks may also take turns.
constexpr double kSlowestBytesPerNs = 0.2;
// An exchange with single ranks that is never quicker may wait for them in every call.
constexpr int64_t kLongestLatencyNs = 100'000;
// A count of calls is taken up to a second after its steps.
constexpr double kSlackOfCounts = 1.25;

std::string_view call_of(std::string_view site) { return site.substr(0, site.find(' ')); }

bool is_collective(std::string_view site) {
  constexpr std::array kStarts = {"MPI_All",    "MPI_Barrier", "MPI_Bcast", "MPI_Exscan",
                                  "MPI_Gather", "MPI_Reduce",  "MPI_Scan",  "MPI_Scatter"};
  return std::ranges::any_of(kStarts, [&](const char* start) { return site.starts_with(start); });
}

bool is_poll(std::string_view site) {
  return site.starts_with("MPI_Test") || call_of(site).ends_with("probe") ||
         site.starts_with("MPI_Request_get");
}

// What the blocks' counts of calls say of one wait.
struct Pace {
  double calls = 0;        // By the rank with the fewest.
  double steps = 0;        // In which any rank was there.
  double quickest_ns = 0;  // As if each of those calls had been the shortest.
};

Pace pace_of(const query::Trace& trace, const Series& series, size_t column) {
  Pace pace;
  for (const size_t index : indexes(series.moments.size())) {
    const Moment& moment = series.moments[index];
    const query::Block& block = trace.block(moment.block);
    const std::optional<size_t> region = block.region_of(column);
    if (!region || block.calls.empty() || block.calls[*region].fewest == 0) continue;
    const auto [fewest, shortest_ns] = block.calls[*region];
    const double calls =
        static_cast<double>(fewest * moment.steps.count) / static_cast<double>(block.times.size());
    pace.calls += calls;
    pace.steps += series.load_of(index, column).max_ns > 0 ? moment.steps.count : 0;
    if (is_collective(trace.regions()[column].name) || shortest_ns <= kLongestLatencyNs)
      pace.quickest_ns += calls * static_cast<double>(shortest_ns);
  }
  return pace;
}

// The sum of each step's shortest stay.
Saving least_stay(const Sample& sample, size_t column) {
  Saving stay;
  for (const size_t plane : indexes(sample.planes())) {
    const double ns = std::ranges::min(sample.line(plane, column));
    stay.ns += sample.weight(plane) * ns;
    stay.least_ns += sample.weight(plane) * std::max(ns - sample.error_ns(plane, column), 0.0);
  }
  stay.most_ns = stay.ns;
  return stay;
}

// The site whose bytes a wait is for: itself, or one in the same function or region, or else the
// largest that only starts its transfers.
const query::SiteCalls* sender_for(const std::string& wait, const query::RankCalls& calls) {
  const std::string place =
      wait.starts_with("MPI_") ? wait.substr(call_of(wait).size()) : kInCaller + wait;
  const auto closeness = [&](const query::SiteCalls& site) {
    if (site.bytes == 0) return 0;
    if (site.name == wait) return 3;
    if (is_collective(wait) || (wait.starts_with("MPI_") && is_collective(site.name))) return 0;
    const std::string_view own = std::string_view(site.name).substr(call_of(site.name).size());
    if (!own.empty() && (place == own || place.starts_with(std::string(own) + kInCaller))) return 2;
    const bool only_starts = site.name.starts_with("MPI_I") || site.name.starts_with("MPI_Start");
    return only_starts && wait.starts_with("MPI_") ? 1 : 0;
  };
  const auto best = std::ranges::max_element(calls.sites, {}, [&](const query::SiteCalls& site) {
    return std::pair(closeness(site), site.bytes);
  });
  return best != calls.sites.end() && closeness(*best) > 0 ? &*best : nullptr;
}

// The times can be explained without them.
query::RankCalls readable_calls(const query::Trace& trace) try {
  return query::read_calls(trace, {{0, trace.ranks()}});
} catch (const Error&) {
  return {};
}

}  // namespace

std::vector<Finding> find_communication(const query::Trace& trace, const Series& series,
                                        const Sample& sample, Account& account) {
  std::vector<Finding> found;
  std::optional<query::RankCalls> calls;
  const double large_ns = kLargeLoss * series.wall_ns;
  const bool has_single_steps = !series.in_ticks() && !has_widened_windows(trace, series.steps);
  for (const size_t column : trace.columns_of_kind(RegionKind::kWait)) {
    const Region& wait = trace.regions()[column];
    if (wait.is_undecided() || series.regions[column].mean_ns < large_ns) continue;
    const Saving stay = least_stay(sample, column);
    if (stay.ns < large_ns) continue;
    if (!calls) calls = readable_calls(trace);
    const query::SiteCalls* sender = sender_for(wait.name, *calls);
    const Pace pace = pace_of(trace, series, column);

    // Of several calls in a step, each may have another rank that comes last. So the shortest stay
    // is communication only as far as one of these shows.
    const bool is_counted = pace.calls > 0;
    const bool is_one_meeting = has_single_steps && is_collective(wait.name) &&
                                (is_counted ? pace.calls <= kSlackOfCounts * pace.steps
                                            : stay.ns >= kLargeLossUncounted * series.wall_ns);
    const double share_of_run = trace.has_clock() && trace.elapsed_ns() > 0
                                    ? std::min(series.wall_ns / trace.elapsed_ns(), 1.0)
                                    : 1;
    const double moving_ns = sender == nullptr ? 0
                                               : share_of_run * static_cast<double>(sender->bytes) /
                                                     trace.ranks() / kSlowestBytesPerNs;
    const double sure_ns = std::min(stay.least_ns, is_one_meeting       ? stay.ns
                                                   : is_poll(wait.name) ? 0
                                                                        : pace.quickest_ns);
    const double taken_ns = sum_of(found, &Finding::lost_ns);
    const double ns = std::min({stay.ns, is_one_meeting ? stay.ns : std::max(sure_ns, moving_ns),
                                account.communication_ns - taken_ns});
    if (ns < large_ns) continue;

    Finding finding = {.kind = Finding::Kind::kCommunication,
                       .column = column,
                       .is_doubtful = !is_counted && sender == nullptr,
                       .steps = series.steps,
                       .touched_steps = series.saved_steps,
                       .excess_ns = stay.least_ns / static_cast<double>(series.saved_steps)};
    const Saving most = stay.at_most(std::max(account.communication_ns - taken_ns, ns));
    finding.set_saving({ns, std::min(ns, std::max(sure_ns, kNotablyLess * ns)), most.ns});
    if (sender != nullptr)
      finding.sender = {sender->name, sender->calls, sender->bytes, sender->are_bytes_exact};
    finding.fewest_calls = static_cast<uint64_t>(std::llround(pace.calls));
    found.push_back(std::move(finding));
  }
  const double sure_ns = sum_of(found, [](const Finding& of) { return of.saving().least_ns; });
  account.doubtful_ns = std::min(account.doubtful_ns, account.communication_ns - sure_ns);
  std::ranges::sort(found, std::greater(), &Finding::lost_ns);
  return found;
}

}  // namespace laggard::analysis
