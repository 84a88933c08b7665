// Tells one launch of Hydra, MPICH's mpiexec, from the next. It sets no variable that does.
// Needs only the C library. Any thread.
#pragma once

namespace laggard {

struct HydraLaunch {
  // Where its mpiexec listens, the same for all of its ranks on every host.
  char host[256] = {};
  int port = 0;
  int proxy = 0;      // The process that has started this host's ranks.
  int proxy_id = -1;  // Its number in the launch.
};

// `pmi_socket` is the descriptor that PMI_FD names. All is zero unless Hydra is at its other end.
HydraLaunch hydra_launch_at(int pmi_socket);

}  // namespace laggard
