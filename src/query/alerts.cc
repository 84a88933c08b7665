#include "query/alerts.h"

#include <nlohmann/json.hpp>

#include <cctype>
#include <cmath>

#include "format/process_facts.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/selection.h"
#include "query/trace.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

using format::Alert;
using Json = nlohmann::ordered_json;

std::vector<Whereabouts> whereabouts_of(const Alert& alert) {
  return mapped(alert.whereabouts(),
                [](const auto& some) { return format::from_message(some, kMaxRanks); });
}

std::string who(const Alert& alert) {
  const std::vector<RankRange> ranks = format::ranks_of(alert);
  std::string text = ranks_text(ranks, alert.count());
  if (!text.starts_with("rank")) text += fmt::format(" ({})", to_text(ranks, 4));
  return alert.host().empty() ? text : text + " on " + printable(alert.host());
}

std::string length_text(const Alert& alert) {
  return duration_text(1e6 * static_cast<double>(alert.ended_unix_ms() - alert.since_unix_ms()));
}

Json text_or_null(const std::string& bytes) {
  return bytes.empty() ? Json() : Json(valid_utf8(bytes));
}

// A recovery is not saved if the budget has no room, or if the trace is completed from kept rows.
bool lasted_to_the_end(const Trace& trace, const Alert& hang) {
  // A batch system lets stopped ranks go on, and then takes some seconds to end them.
  constexpr int64_t kTeardownMs = 10'000;
  if (trace.block_count() == 0 || (hang.has_step() && trace.steps() <= hang.step() + 1))
    return true;
  const int64_t end_ms = trace.block(trace.block_count() - 1).times.back().end_unix_ms +
                         (trace.length_ns() - trace.elapsed_ns()) / 1'000'000;
  const int64_t after_ms = end_ms - hang.raised_unix_ms() - kTeardownMs;
  const auto has_stayed = [&](const Whereabouts& some) { return some.longest_ms >= after_ms; };
  return after_ms <= 0 || std::ranges::any_of(trace.whereabouts(), has_stayed);
}

}  // namespace

const Alert* last_hang(const Trace& trace) {
  const auto hang = std::ranges::find_if(trace.alerts(), [](const Alert& alert) {
    return alert.kind() == Alert::HANG && format::is_open(alert);
  });
  return trace.ended() && hang != trace.alerts().end() && lasted_to_the_end(trace, *hang) ? &*hang
                                                                                          : nullptr;
}

bool is_of_stopped_ranks(const Alert& alert) {
  return !alert.whereabouts().empty() &&
         alert.whereabouts(0).state() == format::Whereabouts::STOPPED;
}

const char* kind_name(const Alert& alert) {
  return alert.kind() == Alert::HANG ? "hang" : "slowdown";
}

std::string alert_text(const Alert& alert) {
  const std::string opening =
      fmt::format("{} since {}{}", kind_name(alert), local_time(alert.since_unix_ms()),
                  alert.has_step() ? fmt::format(" (step {})", alert.step()) : "");
  if (alert.kind() == Alert::HANG) {
    return fmt::format("{}: the job waits for {}{}; {}", opening, who(alert),
                       alert.are_unheard() ? ", which cannot be heard" : "",
                       places_text(whereabouts_of(alert)));
  }
  return fmt::format("{}: {} {} {:.0f}% longer than before, compared with the other ranks{}",
                     opening, who(alert), alert.count() == 1 ? "works" : "work",
                     100 * alert.excess(),
                     alert.region().empty() ? "" : ", mostly in " + printable(alert.region()));
}

std::string recovery_text(const Alert& alert) {
  return fmt::format("recovered at {}: the {} of {} is over, after {}",
                     local_time(alert.ended_unix_ms()), kind_name(alert), who(alert),
                     length_text(alert));
}

std::string alert_story(const Alert& alert) {
  std::string text = alert_text(alert) + '.';
  text[0] = static_cast<char>(std::toupper(text[0]));
  return format::is_open(alert) ? text
                                : fmt::format("{} It was over after {}.", text, length_text(alert));
}

Json describe_alert(const Alert& alert) {
  const bool is_hang = alert.kind() == Alert::HANG;
  return {{"kind", kind_name(alert)},
          {"ranks", rank_list(format::ranks_of(alert))},
          {"rank_count", alert.count()},
          {"host", text_or_null(alert.host())},
          {"region", text_or_null(alert.region())},
          {"step", alert.has_step() ? Json(alert.step()) : Json()},
          {"since_unix_ms", alert.since_unix_ms()},
          {"raised_unix_ms", alert.raised_unix_ms()},
          {"ended_unix_ms", format::is_open(alert) ? Json() : Json(alert.ended_unix_ms())},
          {"excess", is_hang ? Json() : Json(std::round(1e3 * alert.excess()) / 1e3)},
          {"whereabouts", describe_whereabouts(whereabouts_of(alert))},
          {"text", alert_text(alert)}};
}

Json describe_recovery(const Alert& alert) {
  Json json = describe_alert(alert);
  json.update({{"kind", "recovered"}, {"from", kind_name(alert)}, {"text", recovery_text(alert)}});
  return json;
}

Json describe_alerts(const format::Alerts& alerts) { return mapped(alerts, describe_alert); }

}  // namespace laggard::query
