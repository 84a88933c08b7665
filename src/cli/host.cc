// laggard host: one host's part of a `laggard run` over several.
#include "launch/host/host.h"

#include "cli/command.h"

namespace laggard::cli {
namespace {

Action define(CLI::App& app) {
  const auto options = std::make_shared<launch::HostOptions>();
  app.add_option("--join", options->coordinator, "Where the job's `laggard run` listens")
      ->type_name("HOST:PORT")
      ->required();
  app.add_option("--secret-file", options->secret_file, "The file that holds the run's secret")
      ->type_name("FILE")
      ->required();
  app.add_option("--rings", options->rings, "The folder that recorders find in LAGGARD_RINGS")
      ->type_name("DIR")
      ->required();
  app.add_option("--logs", options->logs, "The folder for its log")->type_name("DIR")->required();
  app.add_option("--interface", options->interface, "The network between hosts")->type_name("NAME");
  app.add_option("--ports", options->ports, "The ports to listen on")->type_name("A-B");
  app.add_flag("--revive", options->revive,
               "Exit at once unless this host has lost its supervisor");
  app.footer("`laggard run` starts this on each host of a job.");
  return [options] {
    launch::serve_host(*options);
    return 0;
  };
}

const Command kHost(Topic::kOperate, "host", "Keep one host's roles running, for `run`", define);

}  // namespace
}  // namespace laggard::cli
