// The flags that `run`, `simulate` and `replay` share: where the trace goes and who stores it.
#pragma once

#include "cli/cluster_flags.h"
#include "launch/recording.h"

namespace laggard::cli {

// It must outlive parsing.
class RecordingFlags {
 public:
  void add_to(CLI::App& app);
  launch::RecordingOptions options() const;
  uint64_t budget_bytes() const { return options_.settings.budget_bytes; }

 private:
  const CLI::App* app_ = nullptr;
  launch::RecordingOptions options_;
  ClusterFlags cluster_;
};

}  // namespace laggard::cli
