#include "launch/site/srun_words.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "recorder/library/descriptor.h"

namespace laggard::launch {
namespace {

// Its first start can be slow on a shared disk. The command's own srun would wait as long.
constexpr int kPatienceMilliseconds = 30'000;

// The job's name shows the site's logs whose call it is. LC_ALL keeps getopt's message in English.
[[noreturn]] void become_srun(const char* program, const char* option, int output) {
  setsid();
  dup2(output, STDERR_FILENO);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  execlp("env", "env", "LC_ALL=C", program, "--job-name=laggard", option, nullptr);
  _exit(1);
}

}  // namespace

bool srun_wants_value(const char* program, const char* option) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return false;
  const Descriptor answer(ends[0]);
  const pid_t child = fork();
  if (child == 0) become_srun(program, option, ends[1]);
  close(ends[1]);
  if (child < 0) return false;
  char text[16384] = {};  // A site's plug-ins may say something first.
  size_t size = 0;
  for (pollfd news = {answer.get(), POLLIN, 0}; size < sizeof text - 1;) {
    const int ready = poll(&news, 1, kPatienceMilliseconds);
    if (ready < 0 && errno == EINTR) continue;
    const ssize_t bytes = ready > 0 ? read(answer.get(), text + size, sizeof text - 1 - size) : 0;
    if (bytes <= 0) break;
    size += bytes;
  }
  kill(-child, SIGKILL);
  kill(child, SIGKILL);
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  return std::strstr(text, "requires an argument") != nullptr;
}

}  // namespace laggard::launch
