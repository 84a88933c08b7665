// The flags by which a command finds a cluster: a cluster file, addresses, or the one over the
// other.
#pragma once

#include <filesystem>

#include "cli/flags.h"
#include "net/cluster.h"

namespace laggard::cli {

class ClusterFlags {
 public:
  // Adds --cluster, --stores, --aggregators, --secret-file and --run. They must outlive parsing.
  void add_to(CLI::App& app);
  // The same, with an argument that stands for --cluster.
  void add_live_run_to(CLI::App& app);

  bool given() const { return !file_.empty() || !flags_.stores.empty(); }
  const std::string& run() const { return flags_.run; }
  // As when the command that started the cluster has cleaned up after it.
  bool file_is_gone() const { return !file_.empty() && !std::filesystem::exists(file_); }
  // The flags that lead a reader to the same stores.
  std::vector<std::string> words() const;
  // Throws Error unless it has three stores and a secret file.
  net::Cluster cluster() const;
  // The same, and it must have a run and its aggregators.
  net::Cluster cluster_with_run() const;

 private:
  mutable std::filesystem::path file_;  // As the user gave it, until cluster() has found the file.
  net::Cluster flags_;
};

// Where agents leave the rows that no store took, and aggregators look for them.
inline std::filesystem::path usual_rows_folder(const net::Cluster& cluster) {
  return cluster.file.parent_path() / (cluster.run + ".rows");
}

}  // namespace laggard::cli
