#include <algorithm>
#include <map>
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

// The bytes that segments take, besides the logs.
struct Sealed {
  std::map<size_t, uint64_t> by_store;
  std::map<std::string, uint64_t> by_run;  // On all stores together.
};

const char* state_of(const store::RunListing& run) {
  if (run.ended) return "ended";
  return run.has_root ? "recording" : "unfinished";
}

void print_json(const store::Health& found, Sealed sealed) {
  const auto print = [](const nlohmann::ordered_json& line) { fmt::print("{}\n", line.dump()); };
  for (size_t index = 0; index < found.stores.size(); ++index) {
    const store::StoreHealth& health = found.stores[index];
    print({{"store", index},
           {"address", health.address},
           {"state", health.state_name()},
           {"bytes", health.bytes},
           {"sealed_bytes", sealed.by_store[index]},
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
           {"bytes_on_all_stores", run.bytes_on_all_stores},
           {"sealed_bytes_on_all_stores", sealed.by_run[run.name]}});
  }
}

void print_tables(const store::Health& found, Sealed sealed) {
  size_t width = 7;
  for (const auto& health : found.stores) width = std::max(width, health.address.size());
  constexpr auto kStoreRow = "{:<5}  {:<{}}  {:<11}  {:>13}  {:>6}  {:>7}  {:>8}  {:>13}{}\n";
  fmt::print(kStoreRow, "store", "address", width, "state", "bytes", "behind", "damaged",
             "repaired", "sealed bytes", "");
  for (size_t index = 0; index < found.stores.size(); ++index) {
    const store::StoreHealth& health = found.stores[index];
    fmt::print(kStoreRow, index, health.address, width, health.state_name(), health.bytes,
               health.records_behind, health.damaged_records, health.repaired_records,
               sealed.by_store[index], health.problem.empty() ? "" : "  " + health.problem);
  }
  if (found.runs.empty()) return fmt::print("\nNo runs.\n");
  width = 3;
  for (const auto& run : found.runs) width = std::max(width, run.name.size());
  constexpr auto kRunRow = "{:<{}}  {:<10}  {:>7}  {:>13}  {:>13}  {:>20}\n";
  fmt::print("\n");
  fmt::print(kRunRow, "run", width, "state", "records", "bytes", "on all stores",
             "sealed on all stores");
  for (const store::RunListing& run : found.runs) {
    fmt::print(kRunRow, run.name, width, state_of(run), run.records, run.bytes,
               run.bytes_on_all_stores, sealed.by_run[run.name]);
  }
}

// All of a run's rows may have been sealed before it saved a record. It is then added to the runs.
Sealed find_sealed_rows(const net::Cluster& cluster, store::Health& found) {
  Sealed sealed;
  for (size_t index = 0; index < found.stores.size(); ++index) {
    const store::StoreHealth& health = found.stores[index];
    if (health.state == store::StoreHealth::State::kUnreachable) continue;
    for (const auto& [name, bytes] : store::runs_with_segments(cluster, health.address)) {
      sealed.by_store[index] += bytes;
      if (found.removed.contains(name)) continue;
      sealed.by_run[name] += bytes;
      const auto later = std::ranges::lower_bound(found.runs, name, {}, &store::RunListing::name);
      if (later == found.runs.end() || later->name != name)
        found.runs.insert(later, store::RunListing{.name = name});
    }
  }
  return sealed;
}

int list(const Flags& flags) {
  store::Health found =
      store::check_health(flags.cluster.cluster(), store::Look::kThorough, store::Runs::all());
  const Sealed sealed = find_sealed_rows(flags.cluster.cluster(), found);
  flags.json ? print_json(found, sealed) : print_tables(found, sealed);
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
