#include "view/api.h"

#include <nlohmann/json.hpp>

#include <utility>

#include "analysis/report.h"
#include "model/text.h"
#include "view/details.h"
#include "view/page.h"
#include "view/replies.h"

namespace laggard::view {
namespace {

using nlohmann::json;

constexpr uint64_t kMostBins = 2048;  // Along each axis.
constexpr uint64_t kMostStep = uint64_t{1} << 53;
constexpr uint64_t kMostBinSteps = UINT32_MAX;

// For a step, a rank or a region, of which the trace has `count`.
uint64_t index_of(const Request& request, const std::string& name, uint64_t count) {
  if (count == 0) throw BadRequest("the trace has no {} yet", name);
  return request.number(name, 0, count - 1);
}

void require_hosts(const query::Trace& trace) {
  if (trace.hosts().names.empty()) throw BadRequest("the trace names no hosts");
}

Series series_of(const Request& request, const query::Trace& trace) {
  if (!request.has("region")) return kTotalWork;
  return index_of(request, "region", trace.regions().size());
}

StepBins step_bins_of(const Request& request) {
  return {.first_step = request.number("first_step", 0, kMostStep),
          .count = static_cast<uint32_t>(request.number("columns", 1, kMostBins)),
          .steps_each = request.number("column_steps", 1, kMostBinSteps),
          .in_view = request.range("steps", query::kEveryStep)};
}

std::optional<Source> source_of(const Request& request) {
  const std::string_view word = request.word("source", {"auto", "sketch", "levels", "tiles"});
  if (word == "auto") return std::nullopt;
  if (word == "sketch") return Source::kSketch;
  return word == "levels" ? Source::kLevels : Source::kTiles;
}

Measure measure_of(const Request& request) {
  const std::string_view word = request.word("show", {"time", "over-mean", "stalls"});
  if (word == "stalls") return Measure::kStalls;
  return word == "over-mean" ? Measure::kOverMean : Measure::kTime;
}

Order order_of(const Request& request) {
  const std::string_view word = request.word("order", {"rank", "host", "group", "slowness"});
  if (word == "rank") return Order::kRank;
  if (word == "host") return Order::kHost;
  return word == "group" ? Order::kGroup : Order::kSlowness;
}

struct Who {
  std::string name;
  std::vector<RankRange> ranks;
};

// The selected rank, or its host or group.
Who selected_in(const Request& request, const query::Trace& trace) {
  const auto rank = static_cast<uint32_t>(index_of(request, "rank", trace.ranks()));
  const std::string_view word = request.word("who", {"rank", "host", "group"});
  if (word == "rank") return {fmt::format("Rank {}", rank), {{rank, 1}}};
  if (word == "group") {
    const Group& group = trace.groups()[trace.group_of(rank)];
    return {"Group " + group.name, group.ranks};
  }
  require_hosts(trace);
  std::vector<uint32_t> ranks;
  for (uint32_t other = 0; other < trace.ranks(); ++other) {
    if (trace.hosts().of_rank[other] == trace.hosts().of_rank[rank]) ranks.push_back(other);
  }
  return {fmt::format("Host {}", trace.hosts().name_of(rank)), query::ranges_of(ranks)};
}

// A finding that names no ranks is about all of them.
Who found_in(const json& finding, const query::Trace& trace) {
  auto ranks = finding.at("ranks").get<std::vector<uint32_t>>();
  if (ranks.empty()) return {"All ranks", {{0, trace.ranks()}}};
  std::ranges::sort(ranks);
  return {ranks.size() == 1 ? fmt::format("Rank {}", ranks[0])
                            : fmt::format("The finding's {} ranks", ranks.size()),
          query::ranges_of(ranks)};
}

std::string describe_peers(const query::Trace& trace, const Who& who) {
  const uint32_t peers = count_of(peers_of(trace, who.ranks));
  if (peers == 0) return "";
  const bool all = peers + count_of(who.ranks) == trace.ranks();
  return fmt::format("{}{}",
                     peers == 1 ? "the other rank" : fmt::format("the other {} ranks", peers),
                     all ? "" : " of the same group");
}

}  // namespace

Api::Api(std::string name, query::Trace trace, TakePulse take_pulse, size_t runs)
    : name_(std::move(name)), watch_(std::move(trace), std::move(take_pulse)), library_(runs) {}

Response Api::answer(const Request& request) {
  const std::string& path = request.path();
  if (std::optional<Response> file = page_file(path)) return *std::move(file);

  const std::shared_ptr<const RunState> held = state();
  const query::Trace& trace = held->trace;
  if (path == "api/run") return json_reply(describe_run(*held, name_));
  if (path == "api/hosts") return json_reply(describe_hosts(trace));
  if (path == "api/gaps") return json_reply(describe_gaps(trace));
  if (path == "api/report") return json_reply(*report(trace));
  if (path == "api/order") return json_reply(ordering(trace, request)->lane_of_rank);
  if (path == "api/process") return profile(trace, request);
  if (path == "api/episodes") {
    return json_reply(
        *episodes_.get({trace.steps(), trace.ended()}, [&] { return describe_episodes(trace); }));
  }
  if (path == "api/timeline") {
    const Series series = series_of(request, trace);
    return timeline_reply(make_timeline(trace, library_, series, step_bins_of(request)), series);
  }
  if (path == "api/picture") {
    return picture_reply(
        paint_picture(trace, library_, {series_of(request, trace), measure_of(request)},
                      step_bins_of(request), lane_bins(trace, request), source_of(request)));
  }
  if (path == "api/step") {
    return json_reply(
        describe_step(trace, index_of(request, "step", trace.steps()), series_of(request, trace)));
  }
  if (path == "api/locate") {
    if (trace.block_count() == 0) throw BadRequest("the trace has no saved step yet");
    const auto ms = static_cast<int64_t>(request.number("ms", 0, INT64_MAX / kNsPerMs));
    return json_reply(step_at(trace, ms * kNsPerMs));
  }
  return {.status = 404, .body = "There is no such page."};
}

void Api::warm_up() {
  const std::shared_ptr<const RunState> held = state();
  Attempts attempts;  // A request that needs those blocks meets the same error, and shows it.
  library_.for_each_sketch(held->trace, {0, held->trace.steps()}, kTotalWork, attempts,
                           [](size_t, const Sketch&) {});
}

std::shared_ptr<const json> Api::report(const query::Trace& trace) {
  return report_.get({trace.steps(), trace.ended()}, [&] {
    return json(to_json(analysis::Report(trace, query::Selection::all(trace))));
  });
}

std::shared_ptr<const Ordering> Api::ordering(const query::Trace& trace, const Request& request) {
  const Order order = order_of(request);
  if (order == Order::kHost) require_hosts(trace);
  return orderings_.find(trace, order, series_of(request, trace),
                         request.range("ordered", {0, trace.steps()}));
}

LaneBins Api::lane_bins(const query::Trace& trace, const Request& request) {
  const StepRange within = request.range("within", query::kEveryStep).within({0, kMaxRanks});
  const LaneGrid grid{
      .first_lane = static_cast<uint32_t>(request.number("first_lane", 0, kMaxRanks)),
      .count = static_cast<uint32_t>(request.number("rows", 1, kMostBins)),
      .lanes_each = static_cast<uint32_t>(request.number("row_lanes", 1, kMaxRanks)),
      .in_view = {static_cast<uint32_t>(within.first), static_cast<uint32_t>(within.count)}};
  if (request.word("lanes", {"ranks", "hosts"}) == "ranks") {
    return {trace.tiling(), ordering(trace, request)->lane_of_rank, grid};
  }
  require_hosts(trace);
  return {trace.tiling(), trace.hosts().of_rank, grid};
}

Response Api::profile(const query::Trace& trace, const Request& request) {
  const StepRange steps = request.has("step")
                              ? StepRange{index_of(request, "step", trace.steps()), 1}
                              : request.range("steps", query::kEveryStep);
  const auto chosen = [&] {
    if (!request.has("finding")) return selected_in(request, trace);
    const std::shared_ptr<const json> answer = report(trace);
    const json& findings = answer->at("findings");
    return found_in(findings[index_of(request, "finding", findings.size())], trace);
  };
  const Who who = chosen();
  return profile_reply(profiles_.sum(trace, who.ranks, steps), who.name,
                       describe_peers(trace, who));
}

}  // namespace laggard::view
