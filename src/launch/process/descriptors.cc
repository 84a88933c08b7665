#include "launch/process/descriptors.h"

#include <dirent.h>
#include <unistd.h>

#include <cstdlib>

namespace laggard::launch {

void close_descriptors_from(int first) {
  DIR* const open_ones = opendir("/proc/self/fd");
  if (open_ones == nullptr) return;
  while (const dirent* entry = readdir(open_ones)) {
    const int descriptor = std::atoi(entry->d_name);
    if (descriptor >= first && descriptor != dirfd(open_ones)) close(descriptor);
  }
  closedir(open_ones);
}

}  // namespace laggard::launch
