#include "query/describe.h"

#include <nlohmann/json.hpp>

#include "model/schedule.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/alerts.h"
#include "query/endings.h"
#include "query/origins.h"
#include "query/time_unit.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

using Json = nlohmann::ordered_json;

// Zero parts per million stands for no bound.
Json share_or_null(uint32_t ppm) { return ppm == 0 ? Json() : Json(ppm / 1e6); }

Json describe_regions(const Trace& trace) {
  Json regions = Json::array();
  for (size_t column = 0; column < trace.regions().size(); ++column) {
    const Region& region = trace.regions()[column];
    Json facts = {{"name", valid_utf8(region.name)}, {"kind", kind_name(region)}};
    if (trace.parent_of(column)) facts["parent"] = valid_utf8(region.parent);
    if (!region.source.empty()) facts["source"] = valid_utf8(region.source);
    if (trace.may_have_folded(column, {0, trace.steps()})) facts["partly_folded"] = true;
    if (region.may_hold_gpu_time()) facts["gpu"] = true;
    if (region.is_sampled() && region.sampling_error_ns != kUnstatedErrorNs)
      facts["sampling_error_ns"] = region.sampling_error_ns;
    if (region.kind_disputed) facts["kind_disputed"] = true;
    regions.push_back(std::move(facts));
  }
  return regions;
}

Json describe_groups(const Trace& trace) {
  return mapped(trace.groups(), [](const Group& group) -> Json {
    return {{"name", valid_utf8(group.name)},
            {"ranks", describe_ranks(group.ranks)},
            {"count", count_of(group.ranks)}};
  });
}

Json describe_departures(const Trace& trace) {
  return mapped(trace.departures(), [](const Departure& departure) -> Json {
    Json facts = {{"ranks", describe_ranks(departure.ranks)},
                  {"step", departure.step},
                  {"how", name_of(departure.how)}};
    if (departure.lost_steps > 0) facts["earliest_step"] = departure.step - departure.lost_steps;
    if (departure.is_reckoned) facts["reckoned"] = true;
    return facts;
  });
}

// Consecutive blocks that were cut alike.
struct Stretch {
  StepRange steps;
  int64_t tick_ns = 0;
};

std::vector<Stretch> stretches_of(const Trace& trace) {
  std::vector<Stretch> stretches;
  for (size_t index = 0; index < trace.block_count(); ++index) {
    const Block& block = trace.block(index);
    if (stretches.empty() || stretches.back().tick_ns != block.tick_ns) {
      stretches.push_back({block.steps(), block.tick_ns});
    }
    stretches.back().steps.count = block.steps().end() - stretches.back().steps.first;
  }
  return stretches;
}

Json describe_cuts(const Trace& trace) {
  return mapped(stretches_of(trace), [](const Stretch& of) -> Json {
    return {{"first_step", of.steps.first},
            {"steps", of.steps.count},
            {"cut", cut_name(of.tick_ns == 0 ? Cut::kSteps : Cut::kClock)},
            {"tick_ns", of.tick_ns == 0 ? Json() : Json(of.tick_ns)}};
  });
}

// By name, since a saved window must read the same when later blocks add columns.
Json describe_bounds(const BlockShape& shape) {
  Json::object_t bounds;
  for (size_t region = 0; region < shape.regions.size(); ++region) {
    bounds.emplace_back(valid_utf8(shape.regions[region].name),
                        share_or_null(shape.bounds.ppm_of(region).value_or(0)));
  }
  return bounds;
}

}  // namespace

StepCounts count_steps(const Trace& trace) {
  StepCounts counts;
  for (const Window& window : trace.windows()) {
    const uint64_t steps = window.steps.count;
    (window.saved() ? counts.saved : counts.gap) += steps;
    if (!window.saved()) continue;
    if (trace.block(window.block).cut() == Cut::kClock) counts.ticks += steps;
    if (steps > 1) counts.widened += steps;
    if (is_loosened(trace, trace.block(window.block))) counts.loosened += steps;
    if (!has_work_steps(trace, window)) counts.estimated += steps;
    if (!has_step_lists(trace, window)) counts.unlisted += steps;
  }
  return counts;
}

bool is_loosened(const Trace& trace, const Block& block) {
  const uint32_t asked_ppm = trace.header().region_error_ppm();
  const std::optional<uint32_t> kept_ppm = block.shape.bounds.region_ppm;
  return asked_ppm != 0 && (!kept_ppm || *kept_ppm > asked_ppm);
}

uint32_t held_region_ppm(const Trace& trace) {
  uint32_t loosest_ppm = trace.header().region_error_ppm();
  for (size_t index = 0; loosest_ppm != 0 && index < trace.block_count(); ++index) {
    const std::optional<uint32_t> ppm = trace.block(index).shape.bounds.region_ppm;
    loosest_ppm = ppm ? std::max(loosest_ppm, *ppm) : 0;
  }
  return loosest_ppm;
}

bool has_step_lists(const Trace& trace, const Window& window) {
  return window.steps.count == 1 || trace.block(window.block).shape.step_lists;
}

bool has_work_steps(const Trace& trace, const Window& window) {
  return window.steps.count == 1 || trace.block(window.block).shape.work_steps;
}

std::string_view kind_name(const Region& region) {
  if (region.is_undecided()) return "undecided";
  return region.kind == RegionKind::kWait ? "wait" : "work";
}

std::string_view cut_name(Cut cut) { return cut == Cut::kClock ? "clock" : "steps"; }

std::string cuts_text(const Trace& trace) {
  constexpr size_t kMostShown = 4;
  std::vector<Stretch> stretches = stretches_of(trace);
  if (stretches.empty()) stretches.emplace_back();
  std::vector<std::string> texts;
  for (const auto& [steps, tick_ns] :
       std::span(stretches).first(std::min(stretches.size(), kMostShown))) {
    texts.push_back(tick_ns == 0 ? "the application's steps"
                                 : "ticks of " + duration_text(tick_ns));
    if (stretches.size() > 1) texts.back() += fmt::format(" in {}", to_text(steps));
  }
  if (stretches.size() > kMostShown) texts.emplace_back("and more changes");
  return fmt::format("{}", fmt::join(texts, ", "));
}

format::Description description_of(const Trace& trace) {
  // The first block comes after the header, and perhaps after a few records without steps.
  constexpr size_t kFirstRecords = 8;
  const auto& heads = trace.heads();
  for (size_t index = 0; index < heads.size(); ++index) {
    format::Manifest manifest;
    if ((index < kFirstRecords || index + 1 == heads.size()) &&
        manifest.ParseFromString(heads[index]->manifest) && manifest.has_description())
      return manifest.description();
  }
  return {};
}

Json describe_trace(const Trace& trace) {
  const format::Description description = description_of(trace);
  const auto or_null = [](const std::string& of) {
    return of.empty() ? Json() : Json(valid_utf8(of));
  };
  const format::Header& header = trace.header();
  const StepCounts steps = count_steps(trace);
  const uint64_t unbalanced_calls = sum_of(
      indexes(trace.block_count()), [&](size_t of) { return trace.block(of).unbalanced_calls; });
  const bool timed = trace.has_clock() && trace.block_count() > 0;
  return {
      {"run", valid_utf8(header.run())},
      {"job", or_null(description.job())},
      {"tags", mapped(description.tags(), valid_utf8)},
      {"command", or_null(description.command())},
      {"state", trace.state()},
      {"ranks", trace.ranks()},
      {"hosts", trace.hosts().names.size()},
      {"regions", describe_regions(trace)},
      {"counts", mapped(trace.counts(), valid_utf8)},
      {"lacks_counts", trace.lacks_counts()},
      {"unstated_sampling_errors", trace.has_unstated_errors()},
      {"groups", describe_groups(trace)},
      {"steps", trace.steps()},
      {"elapsed_ns", timed ? Json(trace.length_ns()) : Json()},
      {"tracer_ns", trace.tracer_ns() > 0 ? Json(trace.tracer_ns()) : Json()},
      {"cuts", describe_cuts(trace)},
      {"saved_steps", steps.saved},
      {"clock_steps", steps.ticks},
      {"gap_steps", steps.gap},
      {"widened_steps", steps.widened},
      {"loosened_steps", steps.loosened},
      {"unlisted_steps", steps.unlisted},
      {"windows", trace.windows().size()},
      {"blocks", trace.block_count()},
      {"first_unix_ms", timed ? Json(trace.block(0).times.front().end_unix_ms) : Json()},
      {"last_unix_ms",
       timed ? Json(trace.block(trace.block_count() - 1).times.back().end_unix_ms) : Json()},
      {"window_error", header.window_error_ppm() / 1e6},
      {"region_error", share_or_null(held_region_ppm(trace))},
      {"asked_region_error", share_or_null(header.region_error_ppm())},
      {"unit_ns", time_unit_ns(trace)},
      {"bytes", trace.stored_bytes()},
      {"budget_bytes", header.budget_bytes()},
      {"budget_exhausted", trace.exhausted()},
      {"unbalanced_calls", unbalanced_calls},
      {"departures", describe_departures(trace)},
      {"deaths", describe_deaths(trace)},
      {"tails", describe_tails(trace, trace.endings().tails)},
      {"tail_counts", describe_tail_counts(trace.endings().tail_counts)},
      {"hang_note", describe_tails(trace, trace.hang_note())},
      {"alerts", describe_alerts(trace.alerts())},
      {"lost_tails", describe_ranks(trace.endings().lost_tails)},
      {"whereabouts", describe_whereabouts(trace.whereabouts())},
      {"origins", describe_origins(trace.origins())},
      {"rests_on_calendars", trace.rests_on_calendars()},
      {"clock_error_ms", trace.clock_error_ms() == kUnknownClockError
                             ? Json()
                             : Json(std::max(trace.clock_error_ms(), kUsualClockErrorMs))},
      {"may_lack_windows", trace.ended() && trace.end()->may_lack_windows()},
      {"may_lack_rows", trace.ended() && trace.end()->may_lack_rows()},
      {"damage", trace.damage()},
      {"format_version", trace.format_version()},
  };
}

Json describe_window(const Trace& trace, const Window& window) {
  Json line = {{"first_step", window.steps.first},
               {"steps", window.steps.count},
               {"state", window.saved() ? "saved" : "gap"}};
  if (window.saved()) {
    const ErrorBounds& bounds = trace.block(window.block).shape.bounds;
    line["window_error"] = bounds.window_ppm / 1e6;
    line["region_error"] = share_or_null(bounds.region_ppm.value_or(0));
    if (!bounds.own_ppm.empty())
      line["region_errors"] = describe_bounds(trace.block(window.block).shape);
    if (trace.block(window.block).folds()) line["folded"] = true;
    line["step_lists"] = has_step_lists(trace, window);
    line["work_steps"] = has_work_steps(trace, window);
    if (window.steps.count > 1 && has_work_steps(trace, window))
      line["step_error"] = trace.block(window.block).shape.step_bounds().window_ppm / 1e6;
    line["label"] = trace.times(window).front().label;
    line["end_unix_ms"] = trace.has_clock() ? Json(trace.times(window).back().end_unix_ms) : Json();
    line["cut"] = cut_name(trace.block(window.block).cut());
  } else {
    line["reason"] = window.gap->reason();
    line["explanation"] = window.gap->explanation();
    line["missing_ranks"] = describe_ranks(window.gap->missing);
    line["more_missing"] = window.gap->more_missing;
  }
  const auto when = trace.when(window.steps);
  line["begin_ns"] = when ? Json(when->first) : Json();
  line["wall_ns"] = when ? Json(when->count) : Json();
  return line;
}

std::string json_string(std::string_view name) {
  return Json(valid_utf8(name)).dump(-1, ' ', /*ensure_ascii=*/true);
}

std::string clocks_text(const Trace& trace) {
  if (trace.rests_on_calendars())
    return "some hosts never heard the run's clock, so their ticks may be out of step";
  if (!trace.has_clock() || trace.clock_error_ms() == 0) return "";
  if (trace.clock_error_ms() == kUnknownClockError)
    return "some hosts had no sure reading of the run's clock, so their times may be out of step";
  return fmt::format("times on different hosts, and the run's length, may be off by up to {}",
                     duration_text(trace.clock_error_ms() * 1e6));
}

}  // namespace laggard::query
