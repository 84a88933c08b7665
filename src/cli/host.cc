// laggard host: one host's part of a `laggard run` over several.
#include "launch/host/host.h"

#include "cli/command.h"
#include "launch/process/shell_words.h"

namespace laggard::cli {
namespace {

int run(const launch::HostOptions& given) {
  launch::HostOptions options = given;
  options.secret_file = launch::from_word_without_quotes(given.secret_file);
  options.logs = launch::from_word_without_quotes(given.logs);
  launch::serve_host(options);
  return 0;
}

void define(CLI::App& app, launch::HostOptions& options) {
  add_value(app, "--join", "HOST:PORT", options.coordinator,
            "Where the job's `laggard run` listens")
      ->required();
  add_value(app, "--secret-file", "FILE", options.secret_file,
            "The file that holds the run's secret")
      ->required();
  add_value(app, "--rings", "DIR", options.rings, "The folder that recorders find in LAGGARD_RINGS")
      ->required();
  add_value(app, "--logs", "DIR", options.logs, "The folder for its log")->required();
  add_value(app, "--interface", "NAME", options.interface, "The network between hosts");
  add_value(app, "--ports", "A-B", options.ports, "The ports to listen on");
  app.add_flag("--revive", options.revive, "Exit at once unless this host has lost its supervisor");
  app.add_option("--join-process", options.coordinators_process)->group("");
  app.add_flag("--anew", options.anew)->group("");
  app.add_option("--start", options.start)->group("");
  app.add_flag("--coordinate", options.coordinate)->group("");  // A supervisor gives it.
  app.footer("`laggard run` starts this on each host of a job. In paths, %20 is a space.");
}

const Command kHost(Topic::kOperate, "host", "Keep one host's roles running, for `run`", define,
                    run);

}  // namespace
}  // namespace laggard::cli
