#include "tree/aggregator.h"

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/run_flags.h"
#include "launch/process/process.h"
#include "model/error.h"
#include "net/event_loop.h"
#include "tree/timing.h"

namespace laggard::cli {
namespace {

struct Flags {
  ClusterFlags cluster;
  RunFlags run;
  uint32_t index = 0;
  std::string listen;
  unsigned threads = std::min(4U, launch::usable_cores());
};

int run_aggregator(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster_with_run();
  if (flags.index >= cluster.aggregators.size()) {
    throw Error("--index is {}, but the cluster has {} aggregators, numbered from 0", flags.index,
                cluster.aggregators.size());
  }
  tree::check_budget(flags.run.settings);
  tree::CrashGuard guard(cluster.run + ' ' + cluster.aggregators[flags.index]);
  keep_freed_memory(256 << 20);  // A block of 16 tiles, with room to spare.
  put_heap_on_huge_pages(128 << 20);
  net::EventLoop loop(
      {.secret = net::read_secret_file(cluster.secret_file),
       .listen = flags.listen.empty() ? cluster.aggregators[flags.index] : flags.listen,
       .tick = tree::kAggregatorTick,
       .worker_threads = flags.threads});
  tree::Aggregator aggregator(loop, cluster, flags.index, flags.run.settings, &guard);
  loop.serve(aggregator);
  return 0;
}

Action define(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  app.add_option("--index", flags->index, "Its place in the cluster's aggregators, from 0")
      ->type_name("N")
      ->transform(whole_number(0, UINT16_MAX))
      ->required();
  app.add_option("--listen", flags->listen, "Listen here instead of on its address in the cluster")
      ->type_name("HOST:PORT");
  app.add_option("--threads", flags->threads, "Tiles to code at once [4, or the cores]")
      ->type_name("N")
      ->transform(whole_number(0, 256));
  flags->cluster.add_to(app);
  flags->run.add_to(app);
  app.footer(
      "Example:\n  laggard aggregator --cluster cluster.json --index 0 --expected-steps 43200");
  return [flags] { return run_aggregator(*flags); };
}

const Command kAggregator(Topic::kOperate, "aggregator",
                          "Compress rows and save them on the stores", define);

}  // namespace
}  // namespace laggard::cli
