// Samples which Python function runs, since the machine's stack shows only the interpreter. Call it
// on the recording thread.
#pragma once

#include "path_file.h"

namespace laggard::mpi {

// Does nothing unless this thread is running Python code.
void start_python_sampler(const OwnPathFile& file);

}  // namespace laggard::mpi
