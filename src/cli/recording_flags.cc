#include "cli/recording_flags.h"

#include "cli/run_flags.h"

namespace laggard::cli {

void RecordingFlags::add_to(CLI::App& app) {
  app_ = &app;
  add_value(app, "-o,--out", "T.lag", options_.out, "The trace to write; it must not exist");
  add_run_flags(app, options_.settings);
  cluster_.add_to(app);
  const Section section(app, "Cluster");
  add_number(app, "--aggregator-count", 1, 4096, options_.aggregator_count,
             "Aggregators to start [from the run's size]");
  add_value(app, "--work-dir", "DIR", options_.work_folder,
            "A new folder for the cluster file, logs and stores, which is kept");
}

launch::RecordingOptions RecordingFlags::options() const {
  launch::RecordingOptions options = options_;
  options.run = cluster_.run();
  options.has_expected_length =
      app_->count("--expected-steps") + app_->count("--expected-seconds") > 0;
  if (cluster_.given()) {
    options.cluster = cluster_.cluster();
    if (!options.cluster->aggregators.empty()) options.cluster = cluster_.cluster_with_run();
  }
  return options;
}

}  // namespace laggard::cli
