#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <thread>

#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/trace_flags.h"
#include "store/client.h"
#include "tree/census/whereabouts.h"
#include "tree/control.h"
#include "view/api.h"
#include "view/kept_log.h"
#include "view/pair.h"
#include "view/server.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  std::string other;
  uint16_t port = 0;
};

view::Pulse take_pulse(const net::Cluster& cluster, const std::string& name) {
  view::Pulse pulse;
  pulse.recording = std::ranges::any_of(store::check_health(cluster).runs, [&](const auto& run) {
    return run.name == name && run.has_root;
  });
  // Only the run's own cluster file names its aggregators.
  if (!pulse.recording || cluster.run != name || cluster.aggregators.empty()) return pulse;
  if (const auto root = tree::ask_root(cluster)) {
    pulse.whereabouts = tree::whereabouts_of(root->status().progress());
  }
  return pulse;
}

view::Api open_run(const TraceFlags& flags, const std::string& name, size_t runs) {
  const std::string title = std::filesystem::path(name).filename();
  if (!flags.live(name)) return {title, flags.open(name), {}, runs};
  const net::Cluster cluster = flags.cluster().cluster();
  return {title, flags.open(std::make_shared<view::KeptLog>(flags.source(name))),
          [cluster, name] { return take_pulse(cluster, name); }, runs};
}

[[noreturn]] void serve(uint16_t port, view::Handler handler, const std::vector<view::Api*>& runs) {
  view::Server server(port, std::move(handler));
  std::thread([runs] {
    for (view::Api* run : runs) run->warm_up();
    if (runs.size() == 1) runs[0]->warm_up_report();
  }).detach();
  fmt::print("{}\n", server.url());
  std::fflush(stdout);
  fmt::print(stderr,
             "Open that address in a browser. Ctrl-C stops the viewer.\n"
             "From another machine, forward the port first: ssh -L {0}:127.0.0.1:{0} THIS_HOST\n",
             server.port());
  server.run();
  std::_Exit(0);  // Nothing is written, so Ctrl-C need not wait for a long analysis to end.
}

int run(const Flags& flags) {
  return_freed_memory();
  view::Api first = open_run(flags.trace, flags.trace.name(), flags.other.empty() ? 1 : 2);
  if (flags.other.empty()) {
    serve(flags.port, [&](const view::Request& asked) { return first.answer(asked); }, {&first});
  }
  view::Api second = open_run(flags.trace, flags.other, 2);
  view::Pair pair(first, second);
  serve(flags.port, [&](const view::Request& asked) { return pair.answer(asked); },
        {&first, &second});
}

Action define(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  flags->trace.add_to(app);
  app.add_option("OTHER", flags->other,
                 "A trace to set beside it, as `laggard diff` compares them");
  app.add_option("--port", flags->port, "The port on 127.0.0.1 (default: any free one)")
      ->transform(whole_number(0, UINT16_MAX));
  app.footer(
      "Examples:\n"
      "  laggard view run.lag\n"
      "  laggard view before.lag after.lag\n"
      "  laggard view run.lag --port 8080   # after ssh -L 8080:127.0.0.1:8080 login-node");
  return [flags] { return run(*flags); };
}

const Command kView(Topic::kRead, "view", "Explore a trace in a web browser", define);

}  // namespace
}  // namespace laggard::cli
