// Writes an array of timings as a trace that has a wall clock, which `laggard replay` cannot do.
#include <CLI/CLI.hpp>

#include <iostream>

#include "import/replay.h"
#include "support/trace_builder.h"

namespace laggard {
namespace {

int run(int argc, char** argv) {
  CLI::App app("Writes timings as a trace with a clock");
  std::string timings;
  std::string out;
  uint32_t host_ranks = 0;
  std::vector<std::string> group_names;
  std::vector<uint32_t> group_sizes;
  importer::ReplayOptions columns;
  query::BlockOptions blocks;
  app.add_option("IN", timings, "As for `laggard replay`")->required();
  app.add_option("--out", out)->required();
  app.add_option("--region-names", columns.region_names)->delimiter(',');
  app.add_option("--wait-regions", columns.wait_regions)->delimiter(',');
  app.add_option("--host-ranks", host_ranks, "Ranks on each host; by default hosts are unknown");
  app.add_option("--group-names", group_names, "In the order of their ranks")->delimiter(',');
  app.add_option("--group-sizes", group_sizes)->delimiter(',');
  app.add_option("--wall-ns", blocks.wall_ns, "Each step's length")->delimiter(',');
  app.add_option("--tick-ns", blocks.tick_ns, "The clock cut the steps");
  app.add_option("--window-steps", blocks.window_steps);
  CLI11_PARSE(app, argc, argv);

  const std::unique_ptr<Source> source = importer::open_timings(timings, columns);
  Grid grid(source->steps(), source->regions().size(), {0, source->ranks()});
  for (uint64_t step = 0; step < source->steps(); ++step) {
    source->read_lines(step, grid.ranks(), [&](size_t region, std::span<const int64_t> line) {
      std::ranges::copy(line, grid.line(step, region).begin());
    });
  }
  query::TraceBuilder builder({.ranks = source->ranks()}, std::max(host_ranks, 1U),
                              {.has_hosts = host_ranks > 0});
  std::vector<Group> groups;
  uint32_t first = 0;
  for (const uint32_t ranks : group_sizes) {
    groups.push_back({group_names.at(groups.size()), {{first, ranks}}});
    first += ranks;
  }
  if (groups.size() > 1) builder.set_groups(groups);
  builder.add_steps(source->regions(), grid, blocks).end().write(out);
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
