#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/run_flags.h"
#include "launch/process/process.h"
#include "model/error.h"
#include "net/event_loop.h"
#include "salvage/keeping_aggregator.h"
#include "tree/timing.h"

namespace laggard::cli {
namespace {

struct Flags {
  ClusterFlags cluster;
  tree::RunSettings settings;
  uint32_t index = 0;
  std::string listen;
  std::vector<std::filesystem::path> rows;
  std::filesystem::path heard_rows;
  std::vector<uint32_t> ranks_beside;  // In pairs: the first, and how many.
  unsigned threads = std::min(4U, launch::usable_cores());
};

// A rest delays a failover, which a run with one aggregator never has. So that rests as soon as it
// may well fill its host.
tree::RunSettings settings_for(const net::Cluster& cluster, tree::RunSettings settings) {
  constexpr uint32_t kRanksOfAFullHost = 16;
  if (cluster.aggregators.size() == 1) settings.least_resting_ranks = kRanksOfAFullHost;
  return settings;
}

int run_aggregator(const Flags& flags) {
  net::Cluster cluster = flags.cluster.cluster_with_run();
  for (size_t at = 0; at + 1 < flags.ranks_beside.size(); at += 2)
    cluster.ranks_beside.push_back({flags.ranks_beside[at], flags.ranks_beside[at + 1]});
  if (flags.index >= cluster.aggregators.size()) {
    throw Error("--index is {}, but the cluster has {} aggregators, numbered from 0", flags.index,
                cluster.aggregators.size());
  }
  tree::check_budget(flags.settings);
  tree::CrashGuard guard(cluster.run + ' ' + cluster.aggregators[flags.index]);
  keep_freed_memory(256 << 20);  // A block of 16 tiles, with room to spare.
  put_heap_on_huge_pages(128 << 20);
  net::EventLoop loop(
      {.secret = net::read_secret_file(cluster.secret_file),
       .listen = flags.listen.empty() ? cluster.aggregators[flags.index] : flags.listen,
       .tick = tree::kAggregatorTick,
       .worker_threads = flags.threads});
  const auto rows = flags.rows.empty() ? std::vector{usual_rows_folder(cluster)} : flags.rows;
  salvage::KeepingAggregator aggregator(loop, cluster, flags.index,
                                        settings_for(cluster, flags.settings),
                                        salvage::find_in_folders(rows), &guard, flags.heard_rows);
  loop.serve(aggregator);
  if (aggregator.run_is_removed())
    throw Error("run {} was removed, and its name stays taken; give another", cluster.run);
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  add_number(app, "--index", 0, UINT16_MAX, flags.index,
             "Its place in the cluster's aggregators, from 0")
      ->required();
  add_value(app, "--listen", "HOST:PORT", flags.listen,
            "Listen here instead of on its address in the cluster");
  add_value(app, "--rows", "DIR", flags.rows,
            "Where agents leave rows that no store took [RUN.rows, by the cluster file]");
  app.add_flag("--take-earlier-rows", flags.settings.takes_earlier_rows,
               "Rows that were sealed before the other ranks began are this run's too");
  add_number(app, "--threads", 0, 256, flags.threads, "Tiles to code at once [4, or the cores]");
  app.add_option("--ranks-beside", flags.ranks_beside)->delimiter(',')->group("");  // From `run`.
  app.add_option("--heard-rows", flags.heard_rows)->group("");                      // Likewise.
  app.add_option("--description", flags.settings.description)->group("");           // Likewise.
  flags.cluster.add_to(app);
  add_run_flags(app, flags.settings);
  app.footer(
      "Example:\n  laggard aggregator --cluster cluster.json --index 0 --expected-steps 43200");
}

const Command kAggregator(Topic::kOperate, "aggregator",
                          "Compress rows and save them on the stores", define, run_aggregator);

}  // namespace
}  // namespace laggard::cli
