// How the coordinator tells the user of the alerts that the root has raised and ended, once each.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "launch/protocol/coordinator.h"
#include "model/text.h"
#include "query/alerts.h"

namespace laggard::launch {
namespace {

// Several times as many as a root remembers, so that none of those seems new.
constexpr int kMostRemembered = 64;

}  // namespace

void Coordinator::tell_alerts(Launch& launch) {
  const Prober* prober = launch.supervisor->prober();
  if (!prober || !prober->root()) return;
  const wire::Launch& assigned = launch.supervisor->launch();
  const auto tell = [&](nlohmann::ordered_json json) {
    const std::string text = json["text"];
    platform_.say(assigned.number() == 1 ? text
                                         : fmt::format("launch {}: {}", assigned.number(), text));
    json["run"] = valid_utf8(assigned.run());
    options_.on_alert(json.dump());
  };
  format::Alerts& told = launch.told_alerts;
  for (const format::Alert& alert : prober->root()->alerts()) {
    if (!format::merge(told, alert)) continue;
    // Of a hang that is already over only the end is told, lest it get the job cancelled.
    tell(format::is_open(alert) ? query::describe_alert(alert) : query::describe_recovery(alert));
    const auto oldest = std::ranges::find_if_not(told, format::is_open);
    if (told.size() > kMostRemembered && oldest != told.end()) told.erase(oldest);
    launch.remembered.reset();
    remember();
  }
}

}  // namespace laggard::launch
