#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "cli/trace_flags.h"
#include "store/client.h"
#include "view/api.h"
#include "view/server.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  uint16_t port = 0;
};

int serve(const Flags& flags) {
  const std::string name = flags.trace.name();
  std::function<bool()> has_root;
  if (flags.trace.live()) {
    has_root = [&name, cluster = flags.trace.cluster().cluster()] {
      return std::ranges::any_of(store::check_health(cluster).runs,
                                 [&](const auto& run) { return run.name == name && run.has_root; });
    };
  }
  view::Api api(std::filesystem::path(name).filename(), flags.trace.open(), std::move(has_root));
  view::Server server(flags.port, [&](const view::Request& asked) { return api.answer(asked); });
  fmt::print("{}\n", server.url());
  std::fflush(stdout);
  fmt::print(stderr,
             "Open that address in a browser. Ctrl-C stops the viewer.\n"
             "From another machine, forward the port first: ssh -L {0}:127.0.0.1:{0} THIS_HOST\n",
             server.port());
  server.run();
  return 0;
}

Action define(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  flags->trace.add_to(app);
  app.add_option("--port", flags->port, "The port on 127.0.0.1 (default: any free one)")
      ->transform(whole_number(0, UINT16_MAX));
  app.footer(
      "Examples:\n"
      "  laggard view run.lag\n"
      "  laggard view run.lag --port 8080   # after ssh -L 8080:127.0.0.1:8080 login-node");
  return [flags] { return serve(*flags); };
}

const Command kView(Group::kRead, "view", "Explore a trace in a web browser", define);

}  // namespace
}  // namespace laggard::cli
