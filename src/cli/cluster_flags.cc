#include "cli/cluster_flags.h"

#include <fmt/ranges.h>

#include <set>

#include "launch/live_runs.h"
#include "model/error.h"

namespace laggard::cli {

void ClusterFlags::add_to(CLI::App& app) {
  const Section section(app, "Cluster");
  add_value(app, "--cluster", "FILE", file_,
            "The cluster file, or a live run's folder or job number; the flags below override it");
  add_list(app, "--stores", "A,B,C", flags_.stores, "The three stores, as host:port");
  add_list(app, "--aggregators", "A,...", flags_.aggregators,
           "The run's aggregators, as host:port");
  add_value(app, "--secret-file", "FILE", flags_.secret_file,
            "The file that holds the cluster's secret");
  add_value(app, "--run", "NAME", flags_.run, "The run's name on the stores");
  app.add_option("--run-identity", flags_.run_identity)->group("");  // From `run` to its roles.
  app.add_option("--supervisor", flags_.supervisor)->group("");
  app.add_option("--racks", flags_.racks)->delimiter(',')->group("");
  app.add_option("--own-rack", flags_.own_rack)->group("");
}

void ClusterFlags::add_live_run_to(CLI::App& app) {
  add_to(app);
  app.add_option("RUN", file_, "A live run's job number, or the folder that will hold its trace")
      ->type_name("")
      ->excludes("--cluster");
}

std::vector<std::string> ClusterFlags::words() const {
  std::vector<std::string> words;
  if (!file_.empty()) words = {"--cluster", file_};
  if (!flags_.stores.empty())
    words.insert(words.end(), {"--stores", fmt::format("{}", fmt::join(flags_.stores, ","))});
  if (!flags_.secret_file.empty()) words.insert(words.end(), {"--secret-file", flags_.secret_file});
  return words;
}

net::Cluster ClusterFlags::cluster() const {
  if (!file_.empty()) file_ = launch::find_cluster_file(file_);
  net::Cluster cluster = file_.empty() ? net::Cluster{} : net::read_cluster_file(file_);
  if (!flags_.stores.empty()) {
    cluster.stores = flags_.stores;
    cluster.file.clear();
  }
  if (!flags_.aggregators.empty()) cluster.aggregators = flags_.aggregators;
  if (!flags_.secret_file.empty()) cluster.secret_file = flags_.secret_file;
  if (!flags_.run.empty() && flags_.run != cluster.run) {
    cluster.run = flags_.run;
    cluster.run_identity.clear();
  }
  if (!flags_.run_identity.empty()) cluster.run_identity = flags_.run_identity;
  cluster.supervisor = flags_.supervisor;
  cluster.racks = flags_.racks;
  cluster.own_rack = flags_.own_rack;

  if (cluster.stores.size() != 3) {
    throw Error("a cluster needs three stores, not {}: give --cluster or --stores",
                cluster.stores.size());
  }
  if (cluster.secret_file.empty()) throw Error("give --cluster or --secret-file");
  std::set<net::Address> seen;
  for (const auto* addresses : {&cluster.stores, &cluster.aggregators}) {
    for (const net::Address& address : *addresses) {
      net::split_address(address);
      if (!seen.insert(address).second) throw Error("the address {} is listed twice", address);
    }
  }
  return cluster;
}

net::Cluster ClusterFlags::cluster_with_run() const {
  net::Cluster found = cluster();
  if (found.run.empty()) throw Error("no run is named: give --run");
  if (found.aggregators.empty()) throw Error("no aggregator is named: give --aggregators");
  return found;
}

}  // namespace laggard::cli
