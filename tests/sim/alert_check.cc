#include "sim/alert_check.h"

#include <algorithm>

#include "model/sequences.h"
#include "query/alerts.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// The times that it made no call for so long.
size_t standstills_of(const Process& process, Time length) {
  std::vector<int64_t> calls_ns = mapped(process.calls, &Truth::Call::ns);
  append(calls_ns, mapped(process.steps, &Truth::Step::end_ns));
  calls_ns.push_back(process.start_ns);
  std::ranges::sort(calls_ns);
  calls_ns.push_back(process.end_ns);
  const auto is_long = [&](size_t at) { return Time(calls_ns[at] - calls_ns[at - 1]) >= length; };
  return filtered(indexes(1, calls_ns.size()), is_long).size();
}

}  // namespace

void check_alerts(const format::Alerts& alerts, const Scenario& scenario,
                  const Application& application) {
  const Time patience = std::chrono::seconds(scenario.settings.hang_after_seconds);
  const size_t standstills = std::ranges::max(mapped(
      application.processes(), [&](const Process& one) { return standstills_of(one, patience); }));
  size_t hangs = 0;
  for (const format::Alert& alert : alerts) {
    if (alert.kind() != format::Alert::HANG) continue;
    require(++hangs <= standstills, "the program stood still {} times, but hang {} is told: {}",
            standstills, hangs, query::alert_story(alert));
  }
}

}  // namespace laggard::sim
