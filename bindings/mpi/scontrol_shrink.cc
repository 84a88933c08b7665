// A script that shrinks its job has Slurm kill everything on the dropped nodes without a warning,
// perhaps milliseconds after their ranks have ended. This library is loaded into that `scontrol`,
// and holds it back until those nodes may go. See
// journal/bugs/job_that_shrinks_loses_its_finished_launch.md.
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "recorder/library/c_library.h"

namespace laggard::mpi {
namespace {

// An agent has sealed its rows 8 s after its ranks' end, even if it has never heard the run's
// clock.
constexpr unsigned kSecondsUntilHostsMayGo = 10;

// Null unless `word` assigns to `key`. Slurm ignores the case.
const char* value_of(const char* key, const char* word) {
  const size_t length = std::strlen(key);
  return strncasecmp(word, key, length) == 0 && word[length] == '=' ? word + length + 1 : nullptr;
}

bool names_own_job(const char* word) {
  const char* const own = std::getenv("SLURM_JOB_ID");
  const char* const id = value_of("JobId", word) ? value_of("JobId", word) : value_of("Job", word);
  return own != nullptr && id != nullptr && std::strcmp(id, own) == 0;
}

bool sets_nodes(const char* word) {
  return value_of("NumNodes", word) || value_of("NodeList", word) || value_of("ReqNodes", word);
}

// Only glibc gives a constructor the program's arguments.
[[gnu::constructor]] void hold_shrinking(int count, char** words) {
  if (!has_glibc() || std::strcmp(program_invocation_short_name, "scontrol") != 0 ||
      std::getenv("LAGGARD_RINGS") == nullptr ||
      !std::any_of(words + 1, words + count, names_own_job) ||
      !std::any_of(words + 1, words + count, sets_nodes))
    return;
  std::fprintf(stderr, "laggard: scontrol waits %u s, so that no node goes with unsaved steps\n",
               kSecondsUntilHostsMayGo);
  for (unsigned left = kSecondsUntilHostsMayGo; left > 0;) left = sleep(left);
}

}  // namespace
}  // namespace laggard::mpi
