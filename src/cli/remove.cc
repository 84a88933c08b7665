#include <algorithm>

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "model/error.h"
#include "model/text.h"
#include "store/remover.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::vector<std::string> runs;
  bool force = false;
  ClusterFlags cluster;
};

// It stops at the first run that is refused.
int remove(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster();
  std::ranges::for_each(flags.runs, store::require_run_name);
  for (const std::string& run : flags.runs) {
    const store::Removed removed = store::remove_run(cluster, run, flags.force);
    if (removed.bytes) {
      fmt::print("Removed run {}, which took {} bytes on each store.\n", run, *removed.bytes);
    } else {
      fmt::print("Run {} had been removed already.\n", run);
    }
    for (const net::Address& store : removed.late_stores) {
      fmt::print("The store at {} has not confirmed that. It deletes its copy as soon as it can.\n",
                 printable(store));
    }
    std::fflush(stdout);
  }
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("RUN", flags.runs, "The runs, as `laggard runs` lists them")->required();
  app.add_flag("--force", flags.force, "Also if a run has not ended. Its job then saves no more");
  flags.cluster.add_to(app);
  app.footer(
      "This cannot be taken back, and the name stays taken. To keep a file of the run, first:\n"
      "  laggard close tide-7 --cluster cluster.json --out tide-7.lag\n"
      "Example:\n  laggard remove tide-7 --cluster cluster.json");
}

const Command kRemove(Topic::kOperate, "remove", "Remove runs from the stores, for good", define,
                      remove);

}  // namespace
}  // namespace laggard::cli
