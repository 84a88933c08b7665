// Keeps the count of the bytes that a process sends to single others in each step, so that a heavy
// halo can be told from a bad link. Any thread.
#pragma once

#include <atomic>

#include "paths/layout.h"

namespace laggard::mpi {

// Set from start_counting_bytes() until MPI ends.
extern constinit std::atomic<bool> counts_bytes;

// On the recording thread. Other threads leave their bytes in `others`.
void start_counting_bytes(paths::UncountedBytes& others);

void count_sending(int64_t bytes);
// Other threads' bytes wait for this, or else for the agent. The recording thread calls it in each
// MPI call, at the end of each step and at the finish.
inline void book_bytes() { count_sending(0); }

}  // namespace laggard::mpi
