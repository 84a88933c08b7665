#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/trace_flags.h"
#include "launch/process/shell_words.h"
#include "model/sequences.h"
#include "store/client.h"
#include "tree/census/whereabouts.h"
#include "tree/control.h"
#include "view/api.h"
#include "view/campaign.h"
#include "view/kept_log.h"
#include "view/pair.h"
#include "view/server.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  std::vector<std::string> others;
  bool campaign = false;
  uint16_t port = 0;
};

view::Pulse take_pulse(const net::Cluster& cluster, const std::string& name,
                       tree::RootContact& contact) {
  // Only the run's own cluster file names its aggregators.
  if (cluster.run != name || cluster.aggregators.empty())
    return {store::look_up_run(cluster, name).has_root};
  const auto root = contact.ask();
  return root ? view::Pulse{true, tree::whereabouts_of(root->status().progress())} : view::Pulse{};
}

// The flags by which `laggard close` finds the stores, or else the folders that they left.
std::vector<std::string> close_flags(const net::Cluster& cluster, bool stores_answer) {
  if (stores_answer && !cluster.file.empty()) return {"--cluster", cluster.file};
  if (stores_answer) {
    return {"--stores", fmt::format("{}", fmt::join(cluster.stores, ",")), "--secret-file",
            cluster.secret_file};
  }
  std::vector<std::string> flags;
  std::error_code unreadable;
  for (const auto& entry :
       std::filesystem::directory_iterator(cluster.file.parent_path(), unreadable)) {
    if (entry.is_directory(unreadable) && entry.path().filename().string().starts_with("store")) {
      flags.insert(flags.end(), {"--data", entry.path()});
    }
  }
  return flags;
}

std::string advise(const net::Cluster& cluster, const std::string& name, bool stores_answer) {
  const std::string_view state =
      stores_answer ? "Nothing is saving this run."
                    : "The run's stores do not answer, so this is what was read from them.";
  std::vector<std::string> words = close_flags(cluster, stores_answer);
  if (words.empty()) {
    return fmt::format(
        "{} If they have gone for good, `laggard close --help` says how to make "
        "the trace from their folders.",
        state);
  }
  const std::string out = cluster.trace_file.empty() ? name + ".lag" : cluster.trace_file.string();
  words.insert(words.begin(), {"laggard", "close", name, "--out", out});
  return fmt::format("{} If its job was killed, this makes its trace: `{}`", state,
                     launch::shell_line(words));
}

std::unique_ptr<view::Api> open_run(const TraceFlags& flags, const std::string& name, size_t runs) {
  const std::string title = std::filesystem::path(name).filename();
  if (!flags.live(name))
    return std::make_unique<view::Api>(title, flags.open(name), std::nullopt, runs);
  const net::Cluster cluster = flags.cluster().cluster();
  return std::make_unique<view::Api>(
      title, flags.open(std::make_shared<view::KeptLog>(flags.source(name))),
      view::Live{std::bind_front(take_pulse, cluster, name, tree::RootContact(cluster)),
                 std::bind_front(advise, cluster, name)},
      runs);
}

[[noreturn]] void serve(uint16_t port, view::Handler handler, const std::vector<view::Api*>& runs) {
  view::Server server(port, std::move(handler));
  std::thread([runs] {
    for (view::Api* run : runs) run->warm_up();
    if (runs.size() == 1) runs[0]->warm_up_report();
    for (view::Api* run : runs) run->check();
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
  std::vector names = {flags.trace.name()};
  append(names, flags.others);
  const auto opened = mapped(
      names, [&](const std::string& name) { return open_run(flags.trace, name, names.size()); });
  const auto runs = mapped(opened, [](const auto& of) { return of.get(); });
  if (flags.campaign || runs.size() > 2) {
    view::Campaign campaign(runs);
    serve(
        flags.port, [&](const view::Request& asked) { return campaign.answer(asked); }, runs);
  }
  if (runs.size() == 1)
    serve(
        flags.port, [&](const view::Request& asked) { return runs[0]->answer(asked); }, runs);
  view::Pair pair(*runs[0], *runs[1]);
  serve(
      flags.port, [&](const view::Request& asked) { return pair.answer(asked); }, runs);
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  app.add_option(
      "OTHER", flags.others,
      "A trace to set beside it, as `laggard diff` compares them, or a campaign's later jobs");
  app.add_flag("--campaign", flags.campaign,
               "Read two traces as one campaign, as three or more always are");
  add_number(app, "--port", 0, UINT16_MAX, flags.port,
             "The port on 127.0.0.1 (default: any free one)");
  app.footer(
      "Examples:\n"
      "  laggard view run.lag\n"
      "  laggard view before.lag after.lag\n"
      "  laggard view job1.lag job2.lag job3.lag\n"
      "  laggard view run.lag --port 8080   # after ssh -L 8080:127.0.0.1:8080 login-node");
}

const Command kView(Topic::kRead, "view", "Explore a trace in a web browser", define, run);

}  // namespace
}  // namespace laggard::cli
