// Writes an array of timings as a trace that has a wall clock, which `laggard replay` cannot do.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include <fstream>
#include <iostream>

#include "import/replay.h"
#include "model/sequences.h"
#include "support/trace_builder.h"

namespace laggard {
namespace {

using Json = nlohmann::json;

std::vector<RankRange> ranks_in(const Json& event) {
  std::vector<RankRange> ranks;
  for (const Json& rank : event.at("ranks")) ranks.push_back({rank.get<uint32_t>(), 1});
  return merged(std::move(ranks));
}

// A death is told by the block that has the rank's last row. The last block has the tails.
void add_deaths(const Json& events, const std::vector<Region>& regions, StepRange block,
                bool is_last, query::TraceBuilder& builder) {
  Endings endings;
  for (uint32_t rank = 0; const Json& tail : is_last ? events.at("tails") : Json::array())
    append(endings.tails, tails_of(rank++, regions, tail.at("ns").get<std::vector<int64_t>>()));
  endings.tails = joined(std::move(endings.tails));
  for (const Json& death : events.at("deaths")) {
    const uint64_t step = death.at("step");
    if (!block.contains(step - 1)) continue;
    const int64_t ns = death.at("ns");
    endings.deaths = {{ranks_in(death), ns, ns, death.at("region").get<std::string>()}};
    builder.depart({ranks_in(death), step, ProcessState::kDied}, std::exchange(endings, {}));
  }
}

Whereabouts whereabouts_in(const Json& event) {
  return {.ranks = ranks_in(event),
          .count = static_cast<uint32_t>(event.at("ranks").size()),
          .state = event.at("died") ? Whereabouts::State::kDead : Whereabouts::State::kFinished,
          .region = event.at("region"),
          .wait = event.at("wait"),
          .shortest_ms = event.at("shortest_ms"),
          .longest_ms = event.at("longest_ms"),
          .ended_ms = event.at("ended_ms")};
}

// Those of the first step.
std::vector<format::OwnTraffic> stated_partners(const Source& source) {
  std::vector<format::OwnTraffic> all(source.ranks());
  std::vector<int> others;
  for (const NeighbourSource& wait : source.neighbours) {
    for (uint32_t rank = 0; rank < source.ranks(); ++rank) {
      format::OwnTraffic::Site& site = *all[rank].add_sites();
      site.set_name(source.regions()[wait.region].name);
      site.set_is_stated(true);
      site.set_calls(1);
      site.mutable_partners()->set_everyone(!wait.read);
      if (!wait.read) continue;
      wait.read(0, rank, others);
      for (const int other : others)
        site.mutable_partners()->add_offsets(other - static_cast<int>(rank));
    }
  }
  return all;
}

int run(int argc, char** argv) {
  CLI::App app("Writes timings as a trace with a clock");
  std::string timings;
  std::string out;
  std::string events_path;
  uint32_t host_ranks = 0;
  std::vector<std::string> group_names;
  std::vector<uint32_t> group_sizes;
  importer::ReplayOptions columns;
  query::BlockOptions blocks;
  app.add_option("IN", timings, "As for `laggard replay`")->required();
  app.add_option("--out", out)->required();
  app.add_option("--region-names", columns.region_names)->delimiter(',');
  app.add_option("--wait-regions", columns.wait_regions)->delimiter(',');
  app.add_option("--neighbours", columns.neighbours);
  app.add_option("--host-ranks", host_ranks, "Ranks on each host; by default hosts are unknown");
  app.add_option("--group-names", group_names, "In the order of their ranks")->delimiter(',');
  app.add_option("--group-sizes", group_sizes)->delimiter(',');
  app.add_option("--wall-ns", blocks.wall_ns, "Each step's length")->delimiter(',');
  app.add_option("--tick-ns", blocks.tick_ns, "The clock cut the steps");
  app.add_option("--window-steps", blocks.window_steps);
  app.add_option("--events", events_path, "Stops and deaths, as events.py gives them");
  CLI11_PARSE(app, argc, argv);

  const std::unique_ptr<Source> source = importer::open_timings(timings, columns);
  query::TraceBuilder builder({.ranks = source->ranks()}, std::max(host_ranks, 1U),
                              {.has_hosts = host_ranks > 0});
  std::vector<Group> groups;
  uint32_t first = 0;
  for (const uint32_t ranks : group_sizes) {
    groups.push_back({group_names.at(groups.size()), {{first, ranks}}});
    first += ranks;
  }
  if (groups.size() > 1) builder.set_groups(groups);
  const Json events = events_path.empty()
                          ? Json::parse(R"({"stops":[],"deaths":[],"tails":[],"whereabouts":[]})")
                          : Json::parse(std::ifstream(events_path));
  for (const Json& stop : events.at("stops")) {
    blocks.interference.push_back(
        {ranks_in(stop), {stop.at("first"), stop.at("steps")}, 0, stop.at("ns")});
  }
  const std::vector<int64_t> wall_ns = blocks.wall_ns;
  const uint64_t block_steps = std::max(blocks.window_steps, kBlockSteps);
  for (uint64_t step = 0; step < source->steps(); step += block_steps) {
    const StepRange steps = {step, std::min(block_steps, source->steps() - step)};
    Grid grid(steps.count, source->regions().size(), {0, source->ranks()});
    for (uint64_t plane = 0; plane < steps.count; ++plane) {
      source->read_lines(step + plane, grid.ranks(),
                         [&](size_t region, std::span<const int64_t> line) {
                           std::ranges::copy(line, grid.line(plane, region).begin());
                         });
    }
    if (!wall_ns.empty()) blocks.wall_ns.assign(&wall_ns.at(step), &wall_ns.back() + 1);
    add_deaths(events, source->regions(), steps, steps.end() == source->steps(), builder);
    builder.add_steps(source->regions(), grid, blocks);
  }
  if (!source->neighbours.empty()) builder.set_traffic(stated_partners(*source));
  std::vector<Whereabouts> places;
  for (const Json& some : events.at("whereabouts")) places.push_back(whereabouts_in(some));
  builder.end(places.empty() ? format::End::FINISHED : format::End::INTERRUPTED, places).write(out);
  return 0;
}

}  // namespace
}  // namespace laggard

int main(int argc, char** argv) try {
  return laggard::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
