#include "query/describe.h"

#include <nlohmann/json.hpp>

#include "model/text.h"

namespace laggard::query {
namespace {

using Json = nlohmann::ordered_json;

// Zero parts per million stands for no bound.
Json share_or_null(uint32_t ppm) { return ppm == 0 ? Json() : Json(ppm / 1e6); }

Json describe_regions(const Trace& trace) {
  Json regions = Json::array();
  for (const Region& region : trace.regions()) {
    regions.push_back({{"name", valid_utf8(region.name)}, {"kind", kind_name(region.kind)}});
  }
  return regions;
}

}  // namespace

StepCounts count_steps(const Trace& trace) {
  StepCounts counts;
  for (const Window& window : trace.windows()) {
    const uint64_t steps = window.steps.count;
    (window.saved() ? counts.saved : counts.gap) += steps;
    if (!window.saved()) continue;
    if (steps > 1) counts.widened += steps;
    if (is_loosened(trace, trace.block(window.block))) counts.loosened += steps;
    if (!has_step_lists(trace, window)) counts.unlisted += steps;
  }
  return counts;
}

bool is_loosened(const Trace& trace, const Block& block) {
  const uint32_t asked_ppm = trace.header().region_error_ppm();
  const std::optional<uint32_t> kept_ppm = block.shape.bounds.region_ppm;
  return asked_ppm != 0 && (!kept_ppm || *kept_ppm > asked_ppm);
}

bool has_step_lists(const Trace& trace, const Window& window) {
  return window.steps.count == 1 || trace.block(window.block).shape.step_lists;
}

std::string_view kind_name(RegionKind kind) { return kind == RegionKind::kWait ? "wait" : "work"; }

Json describe_trace(const Trace& trace) {
  const format::Header& header = trace.header();
  const StepCounts steps = count_steps(trace);
  uint64_t unbalanced_calls = 0;
  for (size_t block = 0; block < trace.block_count(); ++block) {
    unbalanced_calls += trace.block(block).unbalanced_calls;
  }
  const bool timed = trace.block_count() > 0;
  return {
      {"run", valid_utf8(header.run())},
      {"state", trace.state()},
      {"ranks", trace.ranks()},
      {"hosts", trace.hosts().names.size()},
      {"regions", describe_regions(trace)},
      {"steps", trace.steps()},
      {"saved_steps", steps.saved},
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
      {"region_error", share_or_null(header.region_error_ppm())},
      {"bytes", trace.stored_bytes()},
      {"budget_bytes", header.budget_bytes()},
      {"budget_exhausted", trace.exhausted()},
      {"unbalanced_calls", unbalanced_calls},
      {"may_lack_windows", trace.ended() && trace.end()->may_lack_windows()},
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
    line["step_lists"] = has_step_lists(trace, window);
    line["label"] = trace.times(window).front().label;
    line["end_unix_ms"] = trace.times(window).back().end_unix_ms;
    return line;
  }
  line["reason"] = window.gap->reason();
  Json& missing = line["missing_ranks"] = Json::array();
  for (const RankRange& range : window.gap->missing) {
    missing.push_back({{"first", range.first}, {"count", range.count}});
  }
  line["more_missing"] = window.gap->more_missing;
  return line;
}

std::string json_string(std::string_view name) {
  return Json(valid_utf8(name)).dump(-1, ' ', /*ensure_ascii=*/true);
}

}  // namespace laggard::query
