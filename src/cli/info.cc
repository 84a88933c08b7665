#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/alerts.h"
#include "query/describe.h"
#include "query/endings.h"
#include "query/origins.h"
#include "query/whereabouts.h"
#include "store/client.h"

namespace laggard::cli {
namespace {

std::string state_text(const query::Trace& trace, bool live) {
  if (!trace.ended()) {
    return live ? "unfinished: still running, or killed and in need of `laggard close`"
                : "unfinished: later windows may be missing";
  }
  if (trace.end()->may_lack_windows()) {
    return fmt::format("{}, but not on the word of two stores: saved windows may be missing",
                       trace.state());
  }
  if (trace.end()->may_lack_rows())
    return fmt::format("{}, without some hosts' last rows", trace.state());
  return std::string(trace.state());
}

std::string steps_text(const query::Trace& trace) {
  const query::StepCounts steps = query::count_steps(trace);
  std::string text = fmt::format("{}: {} saved, {} in gaps", trace.steps(), steps.saved, steps.gap);
  if (steps.loosened > 0) text += fmt::format(", {} with a looser bound", steps.loosened);
  if (steps.widened > 0) text += fmt::format(", {} in widened windows", steps.widened);
  if (steps.widened > steps.estimated)
    text += fmt::format(" ({} keep their own work)", steps.widened - steps.estimated);
  if (steps.unlisted > 0) text += fmt::format(", {} without their own lists", steps.unlisted);
  return text;
}

std::string bounds_text(const query::Trace& trace) {
  const format::Header& header = trace.header();
  std::string text =
      fmt::format("within {:g}% of each window's maximum", header.window_error_ppm() / 1e4);
  if (const uint32_t held_ppm = query::held_region_ppm(trace); held_ppm != 0)
    text += fmt::format(" and {:g}% of each region's", held_ppm / 1e4);
  const query::StepCounts steps = query::count_steps(trace);
  if (steps.loosened > 0 && steps.loosened < steps.saved) {
    text += fmt::format(" ({:g}% of each region's in {})", header.region_error_ppm() / 1e4,
                        count_text(steps.saved - steps.loosened, "step"));
  }
  return text + "; sums and the ten slowest are exact" +
         (trace.has_sampled_regions() ? ", except in sampled regions" : "");
}

std::string stored_text(const query::Trace& trace) {
  std::string text = fmt::format("{} of a budget of {}", size_text(trace.stored_bytes()),
                                 size_text(trace.header().budget_bytes()));
  if (const uint64_t steps = trace.steps(); steps > 0)
    text += fmt::format(", {} a step", size_text(trace.stored_bytes() / steps));
  return trace.exhausted() ? text + "; the budget is spent" : text;
}

std::string time_text(const query::Trace& trace, const nlohmann::ordered_json& facts) {
  if (!trace.has_clock()) return "not recorded";
  const int64_t first_ms = facts["last_unix_ms"].get<int64_t>() - trace.elapsed_ns() / 1'000'000;
  return fmt::format("{}, {} to {}", duration_text(trace.length_ns()), local_time(first_ms),
                     local_time(first_ms + trace.length_ns() / 1'000'000));
}

std::string departures_text(const query::Trace& trace) {
  constexpr size_t kMostShown = 4;
  std::vector<std::string> texts;
  for (const Departure& departure : trace.departures()) {
    texts.push_back(texts.size() < kMostShown ? query::departure_text(trace, departure)
                                              : "others later");
    if (texts.size() > kMostShown) break;
  }
  return fmt::format("{}", fmt::join(texts, "; "));
}

std::string region_text(const query::Trace& trace, size_t column) {
  const Region& region = trace.regions()[column];
  std::string text = printable(region.name);
  if (trace.parent_of(column)) text += fmt::format("  (inside {})", printable(region.parent));
  if (!region.source.empty()) text += fmt::format("  ({})", printable(region.source));
  if (region.sampling_error_ns == query::kUnstatedErrorNs) {
    text += "  (sampled, with no known error)";
  } else if (region.is_sampled()) {
    text += fmt::format("  (sampled, ±{} a rank)", duration_text(region.sampling_error_ns));
  }
  if (region.kind_disputed) {
    text += fmt::format("  (some ranks marked it as {})",
                        region.kind == RegionKind::kWork ? "a wait" : "work");
  }
  return fmt::format("{:>5}  {}  {}\n", column, query::kind_name(region), text);
}

std::string for_people(const query::Trace& trace, const nlohmann::ordered_json& facts, bool live) {
  std::string text;
  const auto line = [&](std::string_view title, const auto& value) {
    text += fmt::format("{:<11} {}\n", title, value);
  };
  line("Run", printable(trace.header().run()));
  const format::Description description = query::description_of(trace);
  if (!description.job().empty()) line("Job", printable(description.job()));
  for (const std::string& tag : description.tags()) line("Tag", printable(tag));
  if (!description.command().empty()) line("Command", printable(description.command()));
  line("State", state_text(trace, live));
  line("Ranks", trace.ranks());
  if (!trace.hosts().names.empty()) line("Hosts", trace.hosts().names.size());
  for (size_t i = 0; trace.groups().size() > 1 && i < trace.groups().size(); ++i) {
    const auto& group = trace.groups()[i];
    line(i == 0 ? "Groups" : "",
         fmt::format("{}: {} ({})", printable(group.name),
                     count_text(count_of(group.ranks), "rank"), to_text(group.ranks)));
  }
  if (const std::string how = query::joining_text(trace.origins()); !how.empty())
    line("Joined", how);
  line("Steps", steps_text(trace));
  if (trace.block_count() > 0) {
    line("Cut by", query::cuts_text(trace));
    line("Time", time_text(trace, facts));
  }
  if (trace.tracer_ns() > 0) {
    line("Tracer",
         fmt::format("took at most {} from one core, which may have cost {:.2g}% of the run",
                     duration_text(trace.tracer_ns()),
                     std::min(100.0 * trace.tracer_ns() / (trace.elapsed_ns() + 1), 99.0)));
  }
  if (const std::string clocks = query::clocks_text(trace); !clocks.empty()) line("Clocks", clocks);
  if (!trace.departures().empty()) line("Left early", departures_text(trace));
  if (const std::string deaths = query::deaths_text(trace); !deaths.empty())
    line(query::deaths_title(trace), deaths);
  if (const std::string tails = query::tails_text(trace.endings()); !tails.empty())
    line("Tails", tails);
  for (const format::Alert& alert : trace.alerts()) line("Alert", query::alert_story(alert));
  if (!trace.hang_note().empty())
    line("In a hang", "when last noted, since the last saved step, " +
                          query::tails_text({.tails = trace.hang_note()}));
  if (!trace.whereabouts().empty()) line("At the end", query::whereabouts_text(trace));
  line("Values", bounds_text(trace));
  if (const int64_t unit_ns = facts["unit_ns"]; unit_ns > 1)
    line("Unit", fmt::format("the longer times are multiples of {} ns", unit_ns));
  line("Size", stored_text(trace));
  if (facts.contains("bytes_on_all_stores")) {
    line("On stores", size_text(facts["bytes_on_all_stores"]) + " in all");
  }
  if (const uint64_t calls = facts["unbalanced_calls"]; calls > 0) {
    line("Unbalanced", fmt::format("{} begins without an end, or ends without a begin", calls));
  }
  if (facts.contains("selected")) {
    const nlohmann::ordered_json& selected = facts["selected"];
    line("Selected", fmt::format("{} x {} x {}", count_text(selected["windows"], "window"),
                                 count_text(selected["ranks"], "rank"),
                                 count_text(selected["regions"], "region")));
  }
  if (!trace.counts().empty() || trace.lacks_counts()) {
    line("Counts",
         fmt::format("{}{}{}", trace.counts().empty() ? "none" : "",
                     fmt::join(mapped(trace.counts(), printable), ", "),
                     trace.lacks_counts()
                         ? "; some blocks had no room for all counts, or for so large a one"
                         : ""));
  }
  line("Regions", trace.regions().size());
  for (size_t column = 0; column < trace.regions().size(); ++column) {
    text += region_text(trace, column);
  }
  return text;
}

struct Flags {
  TraceFlags trace;
  bool json = false;
};

int run(const Flags& flags) {
  const query::Trace trace = flags.trace.open();
  nlohmann::ordered_json facts = query::describe_trace(trace);
  if (flags.trace.selects()) {
    const query::Selection selection = flags.trace.selection(trace);
    facts["selected"] = {{"windows", trace.windows(selection.steps).size()},
                         {"ranks", selection.rank_count()},
                         {"regions", selection.columns.size()}};
  }
  if (flags.trace.live()) {
    const auto listed = store::look_up_run(flags.trace.cluster().cluster(), flags.trace.name());
    if (listed.records > 0) facts["bytes_on_all_stores"] = listed.bytes_on_all_stores;
  }
  write_stdout(flags.json ? facts.dump() + '\n' : for_people(trace, facts, flags.trace.live()));
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_selection_to(app);
  app.add_flag("--json", flags.json, "Print one JSON object");
  app.footer(
      "A selection adds the shape that `export` would give it.\n\n"
      "Examples:\n"
      "  laggard info run.lag\n"
      "  laggard info ocean --cluster cluster.json --json");
}

const Command kInfo(Topic::kRead, "info", "Show a trace's ranks, regions, steps and size", define,
                    run);

}  // namespace
}  // namespace laggard::cli
