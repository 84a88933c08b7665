#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "model/error.h"
#include "store/client.h"
#include "store/segment_client.h"

namespace laggard::cli {
namespace {

struct Flags {
  ClusterFlags cluster;
  bool json = false;
};

const char* state_of(const store::RunListing& run) {
  if (run.ended) return "ended";
  return run.has_root ? "recording" : "unfinished";
}

void print_json(const store::Health& found) {
  const auto print = [](const nlohmann::ordered_json& line) { fmt::print("{}\n", line.dump()); };
  for (size_t index = 0; index < found.stores.size(); ++index) {
    const store::StoreHealth& health = found.stores[index];
    print({{"store", index},
           {"address", health.address},
           {"state", health.state_name()},
           {"bytes", health.bytes},
           {"records_behind", health.records_behind},
           {"damaged_records", health.damaged_records},
           {"repaired_records", health.repaired_records},
           {"problem", health.problem}});
  }
  for (const store::RunListing& run : found.runs) {
    print({{"run", run.name},
           {"state", state_of(run)},
           {"records", run.records},
           {"bytes", run.bytes},
           {"bytes_on_all_stores", run.bytes_on_all_stores}});
  }
}

void print_tables(const store::Health& found) {
  size_t width = 7;
  for (const auto& health : found.stores) width = std::max(width, health.address.size());
  constexpr auto kStoreRow = "{:<5}  {:<{}}  {:<11}  {:>13}  {:>6}  {:>7}  {:>8}{}\n";
  fmt::print(kStoreRow, "store", "address", width, "state", "bytes", "behind", "damaged",
             "repaired", "");
  for (size_t index = 0; index < found.stores.size(); ++index) {
    const store::StoreHealth& health = found.stores[index];
    fmt::print(kStoreRow, index, health.address, width, health.state_name(), health.bytes,
               health.records_behind, health.damaged_records, health.repaired_records,
               health.problem.empty() ? "" : "  " + health.problem);
  }
  if (found.runs.empty()) return fmt::print("\nNo runs.\n");
  width = 3;
  for (const auto& run : found.runs) width = std::max(width, run.name.size());
  constexpr auto kRunRow = "{:<{}}  {:<10}  {:>7}  {:>13}  {:>13}\n";
  fmt::print("\n");
  fmt::print(kRunRow, "run", width, "state", "records", "bytes", "on all stores");
  for (const store::RunListing& run : found.runs) {
    fmt::print(kRunRow, run.name, width, state_of(run), run.records, run.bytes,
               run.bytes_on_all_stores);
  }
}

// All of a run's rows may have been sealed before it saved a record.
void add_runs_without_records(const net::Cluster& cluster, store::Health& found) {
  for (const store::StoreHealth& health : found.stores) {
    if (health.state == store::StoreHealth::State::kUnreachable) continue;
    for (const std::string& name : store::runs_with_segments(cluster, health.address)) {
      const auto later = std::ranges::lower_bound(found.runs, name, {}, &store::RunListing::name);
      if (later == found.runs.end() || later->name != name)
        found.runs.insert(later, store::RunListing{.name = name});
    }
  }
}

int list(const Flags& flags) {
  store::Health found =
      store::check_health(flags.cluster.cluster(), store::Look::kThorough, store::Runs::all());
  add_runs_without_records(flags.cluster.cluster(), found);
  flags.json ? print_json(found) : print_tables(found);
  if (!found.can_read()) {
    std::fflush(stdout);
    throw Error("fewer than two stores are serving, so this list may be incomplete");
  }
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_flag("--json", flags.json, "Print one JSON object for each store and each run");
  flags.cluster.add_to(app);
  app.footer("Example:\n  laggard runs --cluster cluster.json");
}

const Command kCommand(Topic::kOperate, "runs", "List the stores and the runs that they hold",
                       define, list);

}  // namespace
}  // namespace laggard::cli
