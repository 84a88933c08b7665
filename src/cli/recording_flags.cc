#include "cli/recording_flags.h"

#include "cli/command.h"

namespace laggard::cli {

void RecordingFlags::add_to(CLI::App& app) {
  app_ = &app;
  app.add_option("-o,--out", options_.out, "The trace to write; it must not exist")
      ->type_name("T.lag");
  run_.add_to(app);
  cluster_.add_to(app);
  app.add_option("--aggregator-count", options_.aggregator_count,
                 "Aggregators to start [from the run's size]")
      ->type_name("N")
      ->transform(whole_number(1, 4096))
      ->group("Cluster");
  app.add_option("--work-dir", options_.work_folder,
                 "A new folder for the cluster file, logs and stores, which is kept")
      ->type_name("DIR")
      ->group("Cluster");
}

bool RecordingFlags::has_expected_length() const {
  return app_->count("--expected-steps") + app_->count("--expected-seconds") > 0;
}

launch::RecordingOptions RecordingFlags::options() const {
  launch::RecordingOptions options = options_;
  options.run = cluster_.run();
  if (cluster_.given()) {
    options.cluster = cluster_.cluster();
    if (!options.cluster->aggregators.empty()) options.cluster = cluster_.cluster_with_run();
  }
  return options;
}

}  // namespace laggard::cli
