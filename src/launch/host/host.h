// `laggard host`: one host's part of a job, as two processes that restart each other. The one that
// the launcher started only waits, and so keeps the launcher's task alive. The other supervises, in
// a session of its own, so that a launcher that gives up does not take it along. Main thread only.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/node.h"

namespace laggard::launch {

struct HostOptions {
  net::Address coordinator;
  int64_t coordinators_process = 0;  // Of the one that launched this host, on whichever host it is.
  std::filesystem::path secret_file;
  std::filesystem::path rings;
  std::filesystem::path logs;
  std::string interface;
  std::string ports;    // As PortRange::parse takes them.
  std::string start;    // The same for all that one run of a launcher has started. Else empty.
  bool revive = false;  // Do nothing, unless this host was in the job and has lost both processes.
  bool anew = false;    // With that, it also serves a host that has no ring folder.
  bool coordinate = false;  // Be the coordinator instead, from the notes on standard input.
};

// The command that calls serve_host with these options.
std::vector<std::string> host_command(const HostOptions& options);

// Returns once the job is over, or no supervisor has stayed up for kLeaveAlone.
void serve_host(const HostOptions& options);

}  // namespace laggard::launch
