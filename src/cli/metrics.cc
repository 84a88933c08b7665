#include "cli/metrics.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "model/text.h"

namespace laggard::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Gauge {
  const char* field;
  const char* name;
  const char* help;
};

constexpr std::array<Gauge, 8> kGauges = {{
    {"ranks", "ranks", "Processes of the run."},
    {"running_ranks", "running_ranks", "Processes that are not known to have ended."},
    {"silent_ranks", "silent_ranks", "Processes whose agent is not heard."},
    {"recorded_steps", "recorded_steps", "Steps or ticks of the process that is furthest on."},
    {"settled_steps", "settled_steps", "Steps or ticks that are saved or marked as gaps."},
    {"ring_fill", "ring_fill_ratio", "How full the fullest ring is. At 1, steps are lost."},
    {"bytes", "trace_bytes", "Size of the trace so far."},
    {"budget_bytes", "budget_bytes", "Cap on the size of the trace."},
}};

// Printable text has no control character, so JSON then escapes just what Prometheus does.
std::string label(const char* name, const Json& value) {
  const std::string text = value.is_string() ? unescaped(value.get<std::string>()) : "";
  return fmt::format("{}={}", name, Json(printable(text)).dump());
}

}  // namespace

std::string to_prometheus(const Json& status) {
  std::string text;
  const char* metric = "";
  const auto begin = [&](const char* name, const char* help) {
    text += fmt::format("# HELP laggard_{0} {1}\n# TYPE laggard_{0} gauge\n", metric = name, help);
  };
  const auto add = [&](const std::string& labels, const Json& value) {
    text += fmt::format("laggard_{}{{{}{}{}}} {}\n", metric, label("run", status.value("run", "")),
                        labels.empty() ? "" : ",", labels, value.dump());
  };
  begin("can_save", "Whether the stores and the run's root can save steps.");
  add("", status.value("can_save", false) ? 1 : 0);
  begin("store_records_behind", "Records that a store lacks.");
  for (const Json& store : status.at("stores"))
    add(label("store", store["address"]) + ',' + label("state", store["state"]),
        store["records_behind"]);
  for (const Gauge& gauge : kGauges) {
    if (!status.contains(gauge.field)) continue;
    begin(gauge.name, gauge.help);
    add("", status[gauge.field]);
  }
  if (!status.contains("alerts")) return text;

  const Json& alerts = status["alerts"];
  begin("open_alerts", "Hangs and slowdowns that are not over.");
  for (const char* kind : {"hang", "slowdown"}) {
    add(label("kind", kind), std::count_if(alerts.begin(), alerts.end(),
                                           [&](const Json& one) { return one["kind"] == kind; }));
  }
  begin("alert_start_time_seconds", "When an open alert's trouble began, in Unix time.");
  for (const Json& alert : alerts) {
    add(fmt::format("{},{},{},{}", label("kind", alert["kind"]),
                    label("first_rank", alert["ranks"].empty() ? "" : alert["ranks"][0].dump()),
                    label("host", alert["host"]), label("region", alert["region"])),
        alert["since_unix_ms"].get<int64_t>() / 1000);
  }
  return text;
}

}  // namespace laggard::cli
