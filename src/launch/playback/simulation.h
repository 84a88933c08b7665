// Plays a source through real recorders, agents, aggregators and stores, starting those that nobody
// else runs. Main thread only.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "import/source.h"
#include "launch/recording.h"
#include "query/trace.h"
#include "simulate/verify.h"

namespace laggard::launch {

struct SimulationOptions {
  RecordingOptions recording;
  RankRange ranks;  // Those to play here.
  // If empty, they all belong to this machine, under the name `host`.
  query::Hosts hosts;
  std::string host;
  std::filesystem::path rings;  // If given, someone else runs the agents, which look here.
  uint32_t ring_rows = 0;       // If zero, chosen from the pace and the size.
  double steps_per_second = 0;
  double start_unix_seconds = 0;  // If zero, as soon as the rings exist.
  bool wait_for_end = false;      // Even if the aggregators are someone else's.
  bool will_be_verified = false;
};

struct Simulated {
  int status = 0;  // For the command to exit with.
  net::Cluster cluster;
  simulate::Verified verified{};  // While it was played.
};

Simulated run_simulation(const Source& source, const SimulationOptions& options);

}  // namespace laggard::launch
