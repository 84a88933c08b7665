// For a child process between fork and exec.
#pragma once

namespace laggard::launch {

// Closes every descriptor from `first` up, like closefrom, which glibc lacks before 2.34.
void close_descriptors_from(int first);

}  // namespace laggard::launch
