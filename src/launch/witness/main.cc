// Tells `laggard run` which signals it gets: see launch/process/witness.h. It starts with all of
// them blocked, and sends each down its standard output, which is a socket. A byte that comes from
// there is answered with signal 0, after all that came before it. Under the name "guard" it is one.
#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "launch/witness/guard.h"

int main(int count, char** words) {
  if (count == 2 && std::strcmp(words[0], "guard") == 0) {
    laggard::launch::guard(std::atoi(words[1]));
    return 0;
  }
  constexpr int kLine = STDOUT_FILENO;
  sigset_t all;
  sigfillset(&all);
  const int signals = signalfd(-1, &all, SFD_NONBLOCK);
  std::array<pollfd, 2> sources = {{{signals, POLLIN, 0}, {kLine, POLLIN, 0}}};
  const auto tell = [](const signalfd_siginfo& signal) {
    if (write(kLine, &signal, sizeof signal) < 0) _exit(0);
  };
  for (char question = 0;;) {
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    const bool is_asked = sources[1].revents != 0;
    if (is_asked && read(kLine, &question, 1) != 1) return 0;
    for (signalfd_siginfo signal{}; read(signals, &signal, sizeof signal) > 0;) tell(signal);
    if (is_asked) tell({});
  }
}
