// Verifies a run's blocks from the stores while later ones are still played, in a process that
// takes only the cores that are idle. It judges nothing: at a wrong value it just stops, and leaves
// that block to the check of the finished trace. Main thread only.
#pragma once

#include "launch/process/memory_file.h"
#include "launch/process/process.h"
#include "net/cluster.h"
#include "simulate/verify.h"

namespace laggard::launch {

class EarlyCheck {
 public:
  EarlyCheck(const Source& source, const net::Cluster& cluster);

  // Ends it, and says how far it came.
  simulate::Verified stop();

 private:
  MemoryFile result_;
  Process process_;
};

}  // namespace laggard::launch
