// Has each Python of the job run the sitecustomize.py in $LAGGARD_PYTHON_STARTUP, which traces
// PyTorch and puts PYTHONPATH back as it was. If `laggard run` set PYTHONPATH itself, a job's
// script could overwrite that, and it would override a user's `srun --export=ALL,PYTHONPATH=...`.
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "recorder/library/c_library.h"

// NOLINTNEXTLINE(readability-identifier-naming): null in all but CPython 3.8 and later.
extern "C" [[gnu::weak, gnu::visibility("default")]] int Py_BytesMain(int count, char** words);

namespace laggard::mpi {
namespace {

[[gnu::constructor]] void put_startup_on_python_path() {
  // A program that only embeds Python may never start it, and would then keep the changed variable.
  if (Py_BytesMain == nullptr || !has_glibc() ||
      !std::string_view(program_invocation_short_name).starts_with("python"))
    return;
  const char* const ours = std::getenv("LAGGARD_PYTHON_STARTUP");
  const char* const users = std::getenv("PYTHONPATH");
  if (ours == nullptr || access(ours, X_OK) != 0 ||
      (users != nullptr && std::string_view(users).starts_with(ours)))
    return;
  // A last colon would add the working folder, so a slash stands for a variable that was empty.
  const char* const between = users == nullptr ? "" : *users == '\0' ? "/" : ":";
  char* both = nullptr;
  if (asprintf(&both, "%s%s%s", ours, between, users != nullptr ? users : "") < 0) return;
  setenv("PYTHONPATH", both, 1);
  std::free(both);
}

}  // namespace
}  // namespace laggard::mpi
