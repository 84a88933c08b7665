// One run's cluster, from its working folder and secret to the saved trace file. Main thread only.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/reserved_port.h"
#include "launch/supervisor.h"
#include "launch/work_folder.h"
#include "net/cluster.h"

namespace laggard::launch {

struct RecordingOptions {
  std::filesystem::path out;          // May be empty if the stores are someone else's.
  std::filesystem::path work_folder;  // If given, it is kept.
  std::string run;                    // Its name, unless the cluster has one. May be empty.
  // Stores, and perhaps aggregators, that someone else runs.
  std::optional<net::Cluster> cluster;
  uint32_t aggregator_count = 0;   // If zero, it follows from the run's size.
  bool keep_stores = false;        // Keep their folders once the trace is written.
  std::string advice_on_one_step;  // Said if the trace has no more steps than that.

  bool owns_stores() const { return !cluster; }
  bool owns_aggregators() const { return !cluster || cluster->aggregators.empty(); }
};

class Recording {
 public:
  // Throws Error if the trace or the working folder cannot be made. Starts nothing.
  Recording(RecordingOptions options, Upkeep upkeep);
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;
  ~Recording();

  const RecordingOptions& options() const { return options_; }
  const WorkFolder& folder() const { return folder_; }
  const net::Cluster& cluster() const { return cluster_; }

  // Starts, on loopback, the stores and aggregators that nobody else runs.
  void start_here(uint32_t aggregator_count, const Arguments& settings);
  // For roles that start elsewhere. A list is ignored if someone else runs those roles.
  void publish(std::vector<net::Address> stores, std::vector<net::Address> aggregators);

  void start_agent(Role agent) { agents_.start(std::move(agent)); }
  const Supervisor& agents() const { return agents_; }
  // Restarts the roles on this host that have died.
  void tend();
  bool failing() const;

  // Stops the roles, closes the run unless it has `ended`, writes the trace and says where it is.
  // If that fails it keeps the stores' folders, and throws an Error that says how to use them.
  void save(bool ended);
  // The same for a run that another host has ended and written.
  void note_saved();
  void keep_folder() { worth_keeping_ = true; }

 private:
  void make_folder();
  void write_trace(bool ended);
  std::string how_to_recover() const;

  RecordingOptions options_;
  WorkFolder folder_;
  net::Cluster cluster_;
  bool worth_keeping_ = false;
  std::vector<ReservedPort> ports_;
  Supervisor stores_;
  Supervisor aggregators_;
  Supervisor agents_;
};

// Whether the stores hold a run of that name. False if they do not answer.
bool run_exists(const net::Cluster& cluster, const std::string& run);

}  // namespace laggard::launch
