// One run's cluster, from its working folder and secret to the saved trace file. All of it is on
// this host. One thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/process/reserved_port.h"
#include "launch/process/roles.h"
#include "launch/work_folder.h"
#include "net/cluster.h"
#include "store/move_watch.h"

namespace laggard::launch {

struct RecordingOptions {
  std::filesystem::path out;          // May be empty if the stores are someone else's.
  std::filesystem::path work_folder;  // If given, it is kept.
  // If another job has that name, or takes it meanwhile, the next is used.
  bool out_is_a_wish = false;
  bool work_folder_is_a_wish = false;
  std::string run;  // Its name. See claim_run().
  std::string run_identity;
  tree::RunSettings settings;
  bool has_expected_length = false;  // The user has said how long the run is.
  // Stores, and perhaps aggregators, that someone else runs.
  std::optional<net::Cluster> cluster;
  uint32_t aggregator_count = 0;   // If zero, it follows from the run's size.
  std::string advice_on_one_step;  // Said if the trace has no more steps than that.
  // The values are in a file, so its own stores need not outlast a power loss.
  bool can_be_repeated = false;

  bool owns_stores() const { return !cluster; }
  bool owns_aggregators() const { return !cluster || cluster->aggregators.empty(); }
};

struct Prepared {
  WorkFolder folder;
  net::Cluster cluster;  // Without the addresses of the roles that have yet to start.
  // These hold whatever the command does to the folders.
  std::filesystem::path out;
  std::string secret;
};

// Gives a new run its identity, and a name that no other has on its stores. One that `must_record`
// takes the next free name, or stores of its own if the lasting ones do not answer, and says so.
// Otherwise a name that is taken throws Error.
void claim_run(RecordingOptions& options, bool must_record);

// Throws Error if that cannot be done, the run could not reach its stores' secret, or the trace
// could not be written.
WorkFolder make_work_folder(const RecordingOptions& options);
// Makes the secret in that folder, if the stores are the run's own. Throws Error likewise.
Prepared prepare_run(const RecordingOptions& options, const WorkFolder& folder);
// Puts the run's own secret back, if a command has cleaned its folder. Throws on failure.
void restore_secret(const Prepared& prepared);

// One line on what a trace file holds.
std::string describe_trace(const std::filesystem::path& path);

class Recording {
 public:
  // Throws Error if the trace or the working folder cannot be made. Starts nothing.
  Recording(RecordingOptions options, Upkeep upkeep);
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;
  ~Recording();

  const WorkFolder& folder() const { return folder_; }
  const net::Cluster& cluster() const { return cluster_; }

  // Starts, on loopback, the stores and aggregators that nobody else runs.
  void start_here(uint32_t aggregator_count, const Arguments& settings);
  void start_agent(const std::string& host, const std::filesystem::path& rings,
                   const Arguments& flags = {}, Priority priority = Priority::kUsual);
  Roles& roles() { return roles_; }
  // Restarts roles, and follows someone else's stores as they are replaced. Call it often.
  void tend();

  // Stops the roles, closes the run unless it has `ended`, and writes the trace.
  void save(bool ended);
  // Keeps the stores' folders, and says how to get the trace from them.
  std::string keep_for_recovery();

 private:
  Arguments cluster_flags() const { return {"--cluster", folder_.cluster_file()}; }

  RecordingOptions options_;
  WorkFolder folder_;
  net::Cluster cluster_;
  bool worth_keeping_ = false;
  std::vector<ReservedPort> ports_;
  std::optional<store::MoveWatch> moves_;
  Roles roles_;
};

}  // namespace laggard::launch
