// The coordinator's process: it starts the hosts, runs the Coordinator until the job is over, and
// tells the user what came of it. It is apart from `laggard run`, so that neither a disk that hangs
// can hold that up, nor the death of that end the trace. Main thread only.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "launch/process/shell_words.h"
#include "launch/recording.h"

namespace laggard::launch {

struct TracerOptions {
  RecordingOptions recording;
  uint32_t tile_ranks = 0;
  // Gives the aggregators' flags. It may be slow, so it is called after the application's start.
  std::function<Arguments()> settings;
  std::filesystem::path rings;
  Arguments host_launcher;  // Starts what follows it once on each host. Empty for this host alone.
  // The same for at least the given hosts. If empty, `host_launcher` does that too.
  std::function<Arguments(const Arguments& hosts)> launcher_for;
  net::Address address;  // The coordinator's.
  std::string interface;
  std::string ports;  // As PortRange::parse takes them.
  std::string advice_on_unheard_ranks;
};

// How the job stands when a coordinator starts.
struct JobSoFar {
  pid_t application = 0;  // The user's command.
  bool terminated = false;
  std::vector<wire::LaunchNote> launches;
};

// The last byte of its messages, which tells that it has done all that it will.
inline constexpr char kLastByte = '\0';

// Ends the process when the job is over. Its standard output takes its notes on the launches.
[[noreturn]] void coordinate(const TracerOptions& options, const Prepared& prepared,
                             const JobSoFar& job);

}  // namespace laggard::launch
