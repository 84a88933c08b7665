#include "recorder/library/hydra.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <charconv>
#include <cstdio>
#include <cstring>
#include <iterator>

#include "recorder/library/descriptor.h"

namespace laggard {

// The proxy that started the host's ranks has "--control-port HOST:PORT" on its command line.
HydraLaunch hydra_launch_at(int pmi_socket) {
  ucred proxy{};
  socklen_t size = sizeof proxy;
  if (getsockopt(pmi_socket, SOL_SOCKET, SO_PEERCRED, &proxy, &size) != 0) return {};
  char path[48];
  std::snprintf(path, sizeof path, "/proc/%d/cmdline", proxy.pid);
  const Descriptor file(open(path, O_RDONLY | O_CLOEXEC));
  char words[4096] = {};
  const ssize_t bytes = read(file.get(), words, sizeof words - 1);
  HydraLaunch launch{.proxy = proxy.pid};
  const char* previous = "";
  for (ssize_t offset = 0; offset < bytes; offset += std::strlen(previous) + 1) {
    const char* colon = std::strrchr(words + offset, ':');
    if (colon != nullptr && std::strcmp(previous, "--control-port") == 0) {
      std::from_chars(colon + 1, std::end(words), launch.port);
      std::snprintf(launch.host, sizeof launch.host, "%.*s",
                    static_cast<int>(colon - words - offset), words + offset);
    }
    if (std::strcmp(previous, "--proxy-id") == 0)
      std::from_chars(words + offset, std::end(words), launch.proxy_id);
    previous = words + offset;
  }
  return launch.port != 0 ? launch : HydraLaunch();
}

}  // namespace laggard
