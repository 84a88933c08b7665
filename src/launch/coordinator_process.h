// The coordinator's process: it starts the hosts, runs the Coordinator until the job is over, and
// tells the user what came of it. It is apart from `laggard run`, so that neither a disk that hangs
// can hold that up, nor the death of that end the trace. Main thread only.
#pragma once

#include <functional>
#include <string>

#include "launch/host/host.h"
#include "launch/recording.h"
#include "launch/site/site.h"
#include "recorder/library/process.h"

namespace laggard::launch {

struct TracerOptions {
  RecordingOptions recording;
  HostOptions host;
  HostLauncher host_launcher;  // For all hosts. Empty for this host alone.
  // The same for at least the given hosts. If empty, `host_launcher` does that too.
  std::function<HostLauncher(const Arguments& hosts)> launcher_for;
  // They take the place of a `host_launcher` that reaches no host.
  std::vector<HostLauncher> launchers_of_parts;
  net::Address lifeline;  // Empty for this host alone.
  std::string advice_on_unheard_ranks;
  std::string on_alert;  // The user's command, which gets the next as its umask.
  mode_t file_mask = 0;
};

// How the job stands when a coordinator starts.
struct JobSoFar {
  ProcessId application;       // The user's command.
  net::Address lifeline = {};  // For each process that could start a coordinator to hold.
  bool terminated = false;
  bool had_coordinator = false;

  // Once `laggard run` is dead, it may be that nobody waits for the application.
  bool application_has_ended() const;
};

// The last byte of its messages, which tells that it has done all that it will.
inline constexpr char kLastByte = '\0';

// The file of its LaunchNotes, which is its standard output.
inline constexpr const char* kNotesOfChild = "/proc/self/fd/1";

// Waits until no other coordinator of the job is alive, and ends the process when the job is over.
[[noreturn]] void coordinate(const TracerOptions& options, const Prepared& prepared,
                             const JobSoFar& job);

}  // namespace laggard::launch
