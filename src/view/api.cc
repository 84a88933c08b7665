#include "view/api.h"

#include <nlohmann/json.hpp>

#include <utility>

#include "model/sequences.h"
#include "model/text.h"
#include "query/calls.h"
#include "view/details.h"
#include "view/page.h"
#include "view/replies.h"

namespace laggard::view {
namespace {

using nlohmann::json;

constexpr uint64_t kMostBins = 2048;  // Along each axis.
constexpr uint64_t kMostStep = uint64_t{1} << 53;
constexpr uint64_t kMostBinSteps = UINT32_MAX;
// For all answers that decode, until they are sent. A picture that fills a large screen takes 36
// MB.
constexpr size_t kRoomBytes = size_t{72} << 20;
constexpr size_t kDecoderBytes = size_t{12} << 20;  // Of the thread that answers.
constexpr size_t kLaneBytes = 32;                   // Of placing or selecting one rank.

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

Scope scope_of(const Request& request, const query::Trace& trace) {
  if (!request.has("group")) return kAllRanks;
  return index_of(request, "group", trace.groups().size());
}

query::Selection selection_of(const query::Trace& trace, Scope scope) {
  query::Selection selection = query::Selection::all(trace);
  selection.group = scope;
  selection.ranks = selection.peers(trace);
  return selection;
}

// A request that says how many blocks are `ready` takes a long job in quick stages, so that it can
// be abandoned. This does one stage, and gives the reply unless that was the last.
std::optional<Response> in_stages(const Request& request, const query::Trace& trace,
                                  StepRange steps,
                                  const std::function<size_t(size_t ready)>& prepare) {
  if (!request.has("ready")) return std::nullopt;
  const size_t blocks = trace.blocks(steps).count;
  const size_t ready = prepare(request.number("ready", 0, kMostStep));
  if (ready >= blocks) return std::nullopt;
  return json_reply({{"ready", ready}, {"blocks", blocks}});
}

StepBins step_bins_of(const Request& request) {
  return {request.number("first_step", 0, kMostStep),
          static_cast<uint32_t>(request.number("columns", 1, kMostBins)),
          request.numbers("column_steps", 1, kMostBinSteps),
          request.range("steps", query::kEveryStep)};
}

std::optional<Backdrop> source_of(const Request& request) {
  const size_t place = request.choice("source", {"auto", "sketch", "levels", "tiles"});
  return place == 0 ? std::nullopt : std::optional(static_cast<Backdrop>(place));
}

struct Who {
  std::string name;
  std::vector<RankRange> ranks;
};

// The selected rank, or its host or group.
Who selected_in(const Request& request, const query::Trace& trace) {
  const auto rank = static_cast<uint32_t>(index_of(request, "rank", trace.ranks()));
  const size_t kind = request.choice("who", {"rank", "group", "host"});
  if (kind == 0) return {fmt::format("Rank {}", count_text(rank)), {{rank, 1}}};
  if (kind == 1) {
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
Who found_in(const std::vector<RankRange>& ranks, const query::Trace& trace) {
  if (ranks.empty()) return {"All ranks", {{0, trace.ranks()}}};
  return {count_of(ranks) == 1 ? fmt::format("Rank {}", count_text(ranks[0].first))
                               : fmt::format("The finding's {} ranks", count_text(count_of(ranks))),
          ranks};
}

std::string others_text(uint32_t count) {
  return count == 1 ? "the other rank" : fmt::format("the other {} ranks", count_text(count));
}

// Only those that were present in some of the steps.
std::string describe_peers(const query::Trace& trace, const Who& who, StepRange steps) {
  const std::vector<RankRange> peers = peers_of(trace, who.ranks);
  const uint32_t at_first = count_of(trace.presence().among(peers, steps.first));
  if (at_first == 0 || steps.count == 0) return "";
  const uint32_t at_last = count_of(trace.presence().among(peers, steps.end() - 1));
  const bool all = count_of(peers) + count_of(who.ranks) == trace.ranks();
  return fmt::format(
      "{}{}{}", others_text(at_first), all ? "" : " of the same group",
      at_last < at_first && at_last > 0 ? ", and by the end " + others_text(at_last) : "");
}

// Of the selected ranks, or else of the group or of all.
json describe_calls(const Request& request, const query::Trace& trace) {
  const Scope scope = scope_of(request, trace);
  const Who who = request.has("rank")
                      ? selected_in(request, trace)
                      : Who{scope ? "Group " + trace.groups()[*scope].name : "All ranks",
                            selection_of(trace, scope).ranks};
  const query::RankCalls calls = query::read_calls(trace, who.ranks);
  const auto describe = [&](const query::SiteCalls& site) {
    const query::SiteText text = query::text_of(site, trace.ranks());
    return json{{"name", valid_utf8(site.name)},
                {"calls", text.calls},
                {"bytes", text.bytes},
                {"bytes_each", text.bytes_each},
                {"waited_for", text.waited_for}};
  };
  return {{"who", valid_utf8(who.name)},
          {"sites", mapped(calls.sites, describe)},
          {"limits", query::limits_of(calls)}};
}

}  // namespace

Api::Findings::Findings(const json& report) : workers(report) {
  for (const json& finding : report.at("findings")) {
    ranks.push_back(query::ranges_of(finding.at("ranks").get<std::vector<uint32_t>>()));
    ranges += ranks.back().size();
  }
}

Api::Api(std::string name, query::Trace trace, std::optional<Live> live, size_t runs)
    : name_(std::move(name)),
      watch_(std::move(trace), std::move(live)),
      library_(state()->trace.ranks(), runs),
      room_(kRoomBytes / runs) {}

Response Api::answer(const Request& request) {
  const std::string& path = request.path();
  if (std::optional<Response> file = page_file(path)) return *std::move(file);

  const std::shared_ptr<const RunState> held = state();
  const query::Trace& trace = held->trace;
  if (path == "api/run") {
    watch_.note_a_look();
    return json_reply(describe_run(*held, name_));
  }
  if (path == "api/hosts") return json_reply(describe_hosts(trace));
  if (path == "api/gaps") return json_reply(describe_gaps(trace));
  if (path == "api/calls") return json_reply(describe_calls(request, trace));
  if (path == "api/report") return json_reply(*report(trace, scope_of(request, trace)));
  if (path == "api/episodes")
    return json_reply(episodes(trace, scope_of(request, trace))->episodes);
  if (path == "api/episode-limits")
    return json_reply(episodes(trace, scope_of(request, trace))->limits);
  if (path == "api/order") return json_reply(ordering(trace, request).lane_of_rank);
  if (path == "api/process") return profile(trace, request);
  if (path == "api/timeline") return timeline(trace, request);
  if (path == "api/picture") return picture(trace, request);
  if (path == "api/step") {
    return json_reply(describe_step(trace, index_of(request, "step", trace.steps()),
                                    series_of(request, trace), scope_of(request, trace)));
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
  library_.for_each_sketch(held->trace, blocks_in(held->trace, {0, held->trace.steps()}),
                           kTotalWork, kAllRanks, attempts, [](size_t, const Sketch&) {});
}

void Api::warm_up_report() try {
  report(state()->trace, kAllRanks);
} catch (const std::exception&) {
  return;  // A request for it meets the same failure, and shows it.
}

std::shared_ptr<const json> Api::report(const query::Trace& trace, Scope scope) {
  return report_.get({trace.steps(), trace.ended(), scope}, [&] {
    const std::shared_ptr<void> shrunk = library_.shrink();
    json report = analyse("report", {{trace, selection_of(trace, scope)}});
    findings_.insert({trace.steps(), scope}, Findings(report));
    return report;
  });
}

std::shared_ptr<const Search> Api::episodes(const query::Trace& trace, Scope scope) {
  auto found = episodes_.get({trace.steps(), trace.ended(), scope}, [&] {
    const std::shared_ptr<void> shrunk = library_.shrink();
    return search({trace, selection_of(trace, scope)});
  });
  const std::scoped_lock lock(last_search_mutex_);
  last_search_ = {scope, found};
  return found;
}

std::shared_ptr<const Search> Api::last_search(Scope scope) {
  const std::scoped_lock lock(last_search_mutex_);
  return last_search_.first == scope ? last_search_.second : nullptr;
}

std::shared_ptr<const Api::Findings> Api::findings(const query::Trace& trace,
                                                   const Request& request) {
  const Scope scope = scope_of(request, trace);
  const uint64_t of_steps =
      request.has("report_steps") ? request.number("report_steps", 0, kMostStep) : trace.steps();
  if (auto found = findings_.find({of_steps, scope})) return found;
  return std::make_shared<Findings>(*report(trace, scope));
}

Ordering Api::ordering(const query::Trace& trace, const Request& request) {
  const Order order =
      static_cast<Order>(request.choice("order", {"rank", "host", "group", "slowness"}));
  if (order == Order::kHost) require_hosts(trace);
  const StepRange steps = request.range("ordered", {0, trace.steps()});
  return with_scope_first(trace, *orderings_.find(trace, order, series_of(request, trace), steps),
                          scope_of(request, trace));
}

LaneBins Api::lane_bins(const query::Trace& trace, const Request& request) {
  const StepRange within = request.range("within", query::kEveryStep).within({0, kMaxRanks});
  const LaneGrid grid{
      .first_lane = static_cast<uint32_t>(request.number("first_lane", 0, kMaxRanks)),
      .count = static_cast<uint32_t>(request.number("rows", 1, kMostBins)),
      .lanes_each = static_cast<uint32_t>(request.number("row_lanes", 1, kMaxRanks)),
      .in_view = {static_cast<uint32_t>(within.first), static_cast<uint32_t>(within.count)}};
  const bool by_host = request.choice("lanes", {"ranks", "hosts"}) == 1;
  if (by_host) require_hosts(trace);
  std::vector<uint32_t> lanes =
      by_host ? trace.hosts().of_rank : ordering(trace, request).lane_of_rank;
  if (const Scope scope = scope_of(request, trace)) {
    for (uint32_t rank = 0; rank < trace.ranks(); ++rank) {
      if (trace.group_of(rank) != scope) lanes[rank] = kMaxRanks;  // Never in view.
    }
  }
  return {trace.tiling(), lanes, grid};
}

Response Api::timeline(const query::Trace& trace, const Request& request) {
  const Series series = series_of(request, trace);
  const Scope scope = scope_of(request, trace);
  const StepBins across = step_bins_of(request);
  const std::optional<Response> not_yet =
      in_stages(request, trace, across.steps(), [&](size_t ready) {
        return library_.prepare_sketches(trace, across.steps(), series, scope, ready);
      });
  if (not_yet) return *not_yet;
  const auto found = !scope && request.has("report_steps") ? findings(trace, request) : nullptr;
  return timeline_reply(
      make_timeline(trace, library_, series, across, scope, found ? &found->workers : nullptr),
      series);
}

Response Api::picture(const query::Trace& trace, const Request& request) {
  const auto measure = static_cast<Measure>(
      request.choice("show", {"time", "over-mean", "stalls", "count", "per-unit"}));
  Subject subject{series_of(request, trace), measure, scope_of(request, trace)};
  if (measure == Measure::kCount || measure == Measure::kPerUnit)
    subject.count = index_of(request, "count", trace.counts().size());
  const StepBins across = step_bins_of(request);
  // A picture of values is not kept waiting for its rings.
  const std::shared_ptr<const Search> found =
      measure == Measure::kStalls ? episodes(trace, subject.scope) : last_search(subject.scope);
  if (found) subject.stalls = found->stalls;
  // The reply is a copy of the cells.
  const size_t cells = across.count() * request.number("rows", 1, kMostBins);
  std::shared_ptr<void> room =
      room_.take(kDecoderBytes + 2 * sizeof(Cell) * cells + kLaneBytes * trace.ranks());
  const LaneBins down = lane_bins(trace, request);
  const std::optional<Backdrop> source = source_of(request);
  std::optional<Picture> glance =
      request.has("glance") ? paint_glance(trace, library_, subject, across, down) : std::nullopt;
  Response reply = picture_reply(
      glance ? *std::move(glance) : paint_picture(trace, library_, subject, across, down, source));
  reply.room = std::move(room);
  return reply;
}

Response Api::profile(const query::Trace& trace, const Request& request) {
  const StepRange asked = request.has("step")
                              ? StepRange{index_of(request, "step", trace.steps()), 1}
                              : request.range("steps", query::kEveryStep);
  const auto chosen = [&] {
    if (!request.has("finding")) return selected_in(request, trace);
    const std::shared_ptr<const Findings> found = findings(trace, request);
    return found_in(found->ranks[index_of(request, "finding", found->ranks.size())], trace);
  };
  const Who who = chosen();
  const StepRange steps = comparable_steps(trace, who.ranks, asked);
  const std::shared_ptr<void> room = room_.take(kDecoderBytes + kLaneBytes * trace.ranks());
  const std::optional<Response> not_yet = in_stages(request, trace, steps, [&](size_t ready) {
    return profiles_.prepare(trace, who.ranks, steps, ready);
  });
  if (not_yet) return *not_yet;
  const Profile sums = profiles_.sum(trace, who.ranks, steps);
  return profile_reply(sums, who.name, describe_peers(trace, who, sums.steps),
                       describe_ends(trace, who.ranks, asked));
}

}  // namespace laggard::view
