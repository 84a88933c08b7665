#include "named_function.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "model/limits.h"
#include "recorder/library/descriptor.h"

namespace laggard::mpi {
namespace {

// Zero if it could not be started.
pid_t start_finder(std::string_view name, const Descriptor& output) {
  char whole[kMaxRegionNameBytes + 1];
  std::snprintf(whole, sizeof whole, "%.*s", static_cast<int>(name.size()), name.data());
  const char* const program = std::getenv(paths::kFinderVariable);
  const char* const words[] = {program != nullptr ? program : "laggard", paths::kFinderCommand,
                               "--", whole, nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, words[0], &actions, nullptr, const_cast<char**>(words), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? child : 0;
}

// Returns how many bytes it wrote.
size_t ask_finder(std::string_view name, char* into, size_t room) {
  int ends[2] = {};
  if (pipe2(ends, O_CLOEXEC) != 0) return 0;
  pid_t child = 0;
  size_t bytes = 0;
  {
    const Descriptor answer(ends[0]);
    child = start_finder(name, Descriptor(ends[1]));
    while (bytes < room) {
      const ssize_t more = TEMP_FAILURE_RETRY(read(answer.get(), into + bytes, room - bytes));
      if (more <= 0) break;
      bytes += more;
    }
  }
  if (child != 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  return bytes;
}

}  // namespace

const char* NamedFunction::find(std::string_view name) {
  const size_t count =
      ask_finder(name, reinterpret_cast<char*>(extents_), sizeof extents_) / sizeof *extents_;
  if (count == 0) return "`laggard find-function` could not be run beside the program";
  if (extents_[count - 1].end != 0) return "too many functions have that name";
  count_ = count - 1;
  return is_found() ? nullptr
                    : "the program has no such function when it starts MPI; `laggard info` lists a "
                      "trace's names";
}

bool NamedFunction::holds(uint64_t return_address) const {
  return std::any_of(extents_, extents_ + count_, [&](const paths::FunctionExtent& extent) {
    return return_address > extent.start && return_address <= extent.end;
  });
}

}  // namespace laggard::mpi
