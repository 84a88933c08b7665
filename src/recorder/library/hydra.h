// Tells one launch of Hydra, MPICH's mpiexec, from the next. It sets no variable that does.
// Needs only the C library. Any thread.
#pragma once

namespace laggard {

// The port on which this launch's mpiexec listens, the same for all of its ranks on every host.
// `pmi_socket` is the descriptor that PMI_FD names. Zero unless Hydra is at its other end.
int hydra_control_port(int pmi_socket);

}  // namespace laggard
