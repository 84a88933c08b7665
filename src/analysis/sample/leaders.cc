#include "analysis/sample/leaders.h"

#include <algorithm>
#include <map>

#include "analysis/causes/finding.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostLeaders = 16;
// Where hosts are unknown, so many neighbouring ranks count as one.
constexpr uint32_t kRanksOfPlace = 64;

// A rank, or after all ranks a host.
using Leader = uint64_t;
using Lead = std::pair<Leader, double>;

// The slowest rank's lead over the bulk of the list, and that of the whole list over the mean if
// most of it lies on one host. Leads that noise could make are left out.
std::vector<Lead> leads_in(const query::Trace& trace, const Moment& moment) {
  const std::span<const RankValue> list = moment.slowest();
  const auto place_of = [&](const RankValue& of) {
    const std::vector<uint32_t>& hosts = trace.hosts().of_rank;
    return hosts.empty() ? of.rank / kRanksOfPlace : hosts[of.rank];
  };
  const RankValue& middle = list[list.size() / 2];
  std::vector<Lead> leads = {{list[0].rank, list[0].ns - middle.ns}};
  if (trace.ranks() > kRanksOfPlace &&
      2 * std::ranges::count(list, place_of(middle), place_of) > std::ssize(list))
    leads.emplace_back(trace.ranks() + place_of(middle), middle.ns - moment.work.mean_ns);
  std::erase_if(leads,
                [&](const Lead& of) { return of.second < kLeastExcess * moment.recorded_ns; });
  return leads;
}

}  // namespace

std::vector<std::vector<float>> leads_of_leaders(const query::Trace& trace, const Series& series) {
  std::map<Leader, double> totals_ns;
  for (const Moment& moment : series.moments) {
    for (const auto& [leader, ns] : leads_in(trace, moment)) totals_ns[leader] += ns;
  }
  std::vector<Lead> leaders(totals_ns.begin(), totals_ns.end());
  std::erase_if(leaders,
                [&](const Lead& of) { return 2 * of.second < kLeastSaving * series.recorded_ns; });
  std::ranges::stable_sort(leaders, std::greater{}, &Lead::second);
  leaders.resize(std::min(leaders.size(), kMostLeaders));
  std::vector lines(leaders.size(), std::vector<float>(series.moments.size()));
  for (size_t i = 0; i < series.moments.size() && !lines.empty(); ++i) {
    for (const auto& [leader, ns] : leads_in(trace, series.moments[i])) {
      const size_t place = std::ranges::find(leaders, leader, &Lead::first) - leaders.begin();
      if (place < lines.size())
        lines[place][i] = static_cast<float>(ns / series.moments[i].steps.count);
    }
  }
  return lines;
}

}  // namespace laggard::analysis
