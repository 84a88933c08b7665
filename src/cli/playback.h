// What `simulate` and `replay` share: the flags for playing a source, playing it, and checking a
// trace against it.
#pragma once

#include <cstdint>
#include <string>

#include "cli/recording_flags.h"
#include "import/source.h"
#include "launch/playback/simulation.h"
#include "simulate/hosts.h"

namespace laggard::cli {

// It must outlive parsing.
class Playback {
 public:
  // A simulated run takes place here and now. A replayed one did not, so this machine's clock and
  // the hosts that play it say nothing about it.
  enum class Origin { kSimulated, kReplayed };

  explicit Playback(Origin origin) : origin_(origin) {}

  void add_to(CLI::App& app);

  simulate::HostLayout hosts(uint32_t ranks) const;
  // Whether the flags ask for anything to be played or checked.
  bool wanted() const;
  // Returns the exit status.
  int perform(const Source& source) const;

 private:
  launch::SimulationOptions options_for(const Source& source) const;
  void place_ranks(const Source& source, launch::SimulationOptions& options) const;

  Origin origin_;
  RecordingFlags recording_;
  launch::SimulationOptions options_;
  std::string rank_range_;
  uint32_t host_count_ = 0;
  bool uneven_ = false;
  bool verify_ = false;
  std::string check_;
  bool json_ = false;
};

}  // namespace laggard::cli
