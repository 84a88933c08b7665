#include "view/replies.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "model/sequences.h"
#include "model/text.h"
#include "view/details.h"

namespace laggard::view {
namespace {

using nlohmann::json;

json to_json(const TimelineBin& bin) {
  return {{"first_step", bin.first_step},
          {"saved_steps", bin.saved_steps},
          {"gap_steps", bin.gap_steps},
          {"widened_steps", bin.widened_steps},
          {"work_steps", bin.work_steps},
          {"unlisted_steps", bin.unlisted_steps},
          {"loosened_steps", bin.loosened_steps},
          {"clock_steps", bin.clock_steps},
          {"first_ms", static_cast<double>(bin.first_ns) / kNsPerMs},
          {"end_ms", static_cast<double>(bin.end_ns) / kNsPerMs},
          {"mean_ns", std::llround(bin.mean_ns)},
          {"imbalance_ns", std::llround(bin.imbalance_ns)},
          {"wait_ns", std::llround(bin.waits_ns)},
          {"length_ns", std::llround(bin.length_ns)},
          {"slowest_ns", std::llround(bin.slowest_ns)},
          {"longest_ns", std::llround(bin.longest_ns)},
          {"worst_imbalance_ns", std::llround(bin.worst_imbalance_ns)},
          {"worst_step", bin.worst_step}};
}

std::string_view name_of(Backdrop source) {
  constexpr std::array kNames = {"glance", "sketch", "levels", "tiles"};
  return kNames.at(static_cast<size_t>(source));
}

}  // namespace

Response json_reply(const json& value) {
  return {.type = "application/json", .body = value.dump()};
}

Response timeline_reply(const BinnedTimeline& timeline, Series series) {
  const analysis::Load& own = timeline.totals[series ? 1 + *series : 0];
  const auto among_workers = [&](size_t column) -> json {
    const auto [ranks, mean_ns] = timeline.among_workers[column];
    if (ranks == 0) return nullptr;
    return {{"ranks", ranks},
            {"imbalance_ns", std::max(0.0, timeline.totals[1 + column].max_ns - mean_ns)}};
  };
  return json_reply(
      {{"columns", mapped(timeline.bins, to_json)},
       {"among_workers", mapped(indexes(timeline.among_workers.size()), among_workers)},
       {"first_step", timeline.steps.first},
       {"steps", timeline.steps.count},
       {"saved_steps", timeline.saved_steps},
       {"imbalance_ns", mapped(timeline.totals, &analysis::Load::imbalance_ns)},
       {"mean_ns", mapped(timeline.totals, &analysis::Load::mean_ns)},
       {"exact", timeline.exact},
       {"decoded", timeline.decoded},
       {"load_balance", own.max_ns > 0 ? own.balance() : 0},
       {"problem", valid_utf8(timeline.problem)}});
}

Response picture_reply(const Picture& picture) {
  static_assert(std::endian::native == std::endian::little);
  json stalls = json::array();
  for (const analysis::Spell& stall : picture.stalls) {
    stalls.push_back({{"step", stall.steps.first},
                      {"steps", stall.steps.count},
                      {"rank", stall.rank},
                      {"region", stall.column},
                      {"ns", stall.ns},
                      {"usual_ns", stall.usual_ns},
                      {"elsewhere_ns", stall.elsewhere_ns},
                      {"exact", stall.exact}});
  }
  const std::string head = json{{"columns", picture.step_bins},
                                {"source", name_of(picture.source)},
                                {"next", picture.next ? name_of(*picture.next) : ""},
                                {"undecoded", picture.undecoded},
                                {"error_ns", std::ranges::max(picture.errors_ns)},
                                {"errors_ns", picture.errors_ns},
                                {"stalls", std::move(stalls)},
                                {"problem", valid_utf8(picture.problem)}}
                               .dump();
  const auto head_bytes = static_cast<uint32_t>(head.size());
  std::string body(reinterpret_cast<const char*>(&head_bytes), sizeof(head_bytes));
  body += head;
  body.append(reinterpret_cast<const char*>(picture.cells.data()),
              picture.cells.size() * sizeof(Cell));
  return {.type = "application/octet-stream", .body = std::move(body)};
}

Response profile_reply(const Profile& profile, std::string_view who, std::string_view peers,
                       std::string_view ended) {
  json regions = json::array();
  for (size_t column = 0; profile.saved_steps > 0 && column < profile.regions.size(); ++column) {
    const RegionShare& share = profile.regions[column];
    regions.push_back(
        {{"region", column},
         {"ns", std::llround(share.ns)},
         {"peers_ns", share.peers_ns},
         {"mean_ns", share.mean_ns},
         {"error_ns", profile.estimated ? json() : json(std::llround(std::ceil(share.error_ns)))}});
  }
  return json_reply({{"who", valid_utf8(who)},
                     {"peers", valid_utf8(peers)},
                     {"ended", ended},
                     {"first_step", profile.steps.first},
                     {"steps", profile.steps.count},
                     {"saved_steps", profile.saved_steps},
                     {"regions", std::move(regions)},
                     {"problem", valid_utf8(profile.problem)}});
}

}  // namespace laggard::view
