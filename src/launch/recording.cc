#include "launch/recording.h"

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <thread>

#include "format/new_file.h"
#include "launch/console.h"
#include "launch/interface.h"
#include "launch/shell_words.h"
#include "model/error.h"
#include "query/trace.h"
#include "store/client.h"
#include "store/close.h"
#include "store/protocol.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

using store::kStores;

constexpr auto kRootIsForgotten = 2s;

std::string fresh_run_name() {
  return fmt::format("run-{:%Y%m%d-%H%M%S}-{:08x}", fmt::gmtime(std::time(nullptr)),
                     std::random_device()());
}

void describe(const RecordingOptions& options) {
  const fs::path& path = options.out;
  const query::Trace trace = query::Trace::open_file(path);
  uint64_t gap_steps = 0;
  for (const query::Window& window : trace.windows()) {
    if (!window.saved()) gap_steps += window.steps.count;
  }
  say("wrote {}: {} ranks, {} regions, {} steps ({} in gaps), {} bytes", path.string(),
      trace.ranks(), trace.regions().size(), trace.steps(), gap_steps, trace.stored_bytes());
  if (trace.steps() <= 1 && !options.advice_on_one_step.empty())
    say_line(options.advice_on_one_step);
}

}  // namespace

bool run_exists(const net::Cluster& cluster, const std::string& run) {
  return std::ranges::count(store::check_health(cluster).runs, run, &store::RunListing::name) > 0;
}

Recording::Recording(RecordingOptions options, Upkeep upkeep)
    : options_(std::move(options)), stores_(upkeep), aggregators_(upkeep), agents_(upkeep) {
  if (!options_.out.empty()) {
    format::NewFile::check(options_.out);  // Refuses a bad path now rather than after the run.
  } else if (options_.owns_stores()) {
    throw Error("give --out, the trace file to write");
  }
  if (options_.cluster) {
    cluster_ = *options_.cluster;
    cluster_.secret_file = fs::absolute(cluster_.secret_file);
    net::read_secret_file(cluster_.secret_file);
    if (options_.owns_aggregators() && !cluster_.run.empty() &&
        run_exists(cluster_, cluster_.run)) {
      throw Error("the stores have a run called {} already; give another --run", cluster_.run);
    }
  }
  if (cluster_.run.empty()) cluster_.run = options_.run.empty() ? fresh_run_name() : options_.run;
  store::require_run_name(cluster_.run);
  make_folder();
  if (options_.owns_stores()) {
    cluster_.secret_file = folder_.path / "secret";
    net::create_secret_file(cluster_.secret_file);
  }
}

void Recording::make_folder() {
  std::string path = fs::absolute(options_.work_folder.empty() ? "." : options_.work_folder);
  bool made = false;
  if (options_.work_folder.empty()) {
    const fs::path stem = options_.out.empty() ? "laggard" : options_.out;
    path = fs::absolute(stem).string() + ".work-XXXXXX";
    made = mkdtemp(path.data()) != nullptr;
  } else {
    made = mkdir(path.c_str(), S_IRWXU) == 0 ||
           (errno == EEXIST && fs::is_directory(path) && fs::is_empty(path));
  }
  if (!made) throw Error("cannot make the working folder {}: {}", path, std::strerror(errno));
  folder_.path = path;
  fs::create_directory(folder_.logs());
}

Recording::~Recording() {
  for (Supervisor* roles : {&agents_, &aggregators_, &stores_}) roles->kill_all();
  std::error_code ignored;
  if (!worth_keeping_ && options_.work_folder.empty()) fs::remove_all(folder_.path, ignored);
}

void Recording::publish(std::vector<net::Address> stores, std::vector<net::Address> aggregators) {
  if (options_.owns_stores()) cluster_.stores = std::move(stores);
  if (options_.owns_aggregators()) cluster_.aggregators = std::move(aggregators);
  net::Cluster in_file = cluster_;
  if (options_.owns_stores()) in_file.secret_file = cluster_.secret_file.filename();
  net::write_cluster_file(folder_.cluster_file(), in_file);
}

void Recording::start_here(uint32_t aggregator_count, const Arguments& settings) {
  const auto reserve = [&](uint32_t count) {
    std::vector<net::Address> addresses;
    while (addresses.size() < count) addresses.push_back(ports_.emplace_back(kLoopback).address());
    return addresses;
  };
  if (options_.aggregator_count != 0) aggregator_count = options_.aggregator_count;
  if (!options_.owns_aggregators()) aggregator_count = 0;
  const uint32_t store_count = options_.owns_stores() ? kStores : 0;
  publish(reserve(store_count), reserve(aggregator_count));
  for (uint32_t index = 0; index < store_count; ++index) stores_.start(folder_.store(index));
  for (uint32_t index = 0; index < aggregator_count; ++index) {
    aggregators_.start(folder_.aggregator(index, settings));
  }
}

void Recording::tend() {
  for (Supervisor* roles : {&agents_, &aggregators_, &stores_}) roles->tend();
}

bool Recording::failing() const {
  return agents_.failing() || aggregators_.failing() || stores_.failing();
}

void Recording::write_trace(bool ended) {
  if (!ended) say("the run did not end by itself; closing it after its last saved window");
  if (!options_.owns_stores()) {
    if (!ended) {
      std::this_thread::sleep_for(kRootIsForgotten);
      store::close_run(cluster_, cluster_.run);
    }
    if (!options_.out.empty()) store::save_trace_file(cluster_, cluster_.run, options_.out);
    return;
  }
  // Their folders hold all that they saved, and can be read even if a store cannot be restarted.
  stores_.kill_all();
  std::vector<fs::path> folders;
  for (uint32_t index = 0; index < kStores; ++index) {
    if (fs::exists(folder_.store_folder(index))) folders.push_back(folder_.store_folder(index));
  }
  if (folders.empty()) throw Error("no store has started");
  store::close_from_folders(folders, cluster_.run, options_.out);
}

std::string Recording::how_to_recover() const {
  Arguments close = {"laggard", "close"};
  if (options_.owns_stores()) {
    for (uint32_t index = 0; index < kStores; ++index) {
      close = join(close, {"--data", folder_.store_folder(index)});
    }
  } else {
    close = join(close, {"--cluster", folder_.cluster_file(), cluster_.run});
  }
  return shell_line(join(close, {"--out", options_.out.empty() ? "run.lag" : options_.out}));
}

void Recording::save(bool ended) {
  agents_.kill_all();
  aggregators_.kill_all();
  keep_folder();
  try {
    write_trace(ended);
  } catch (const std::exception& error) {
    throw Error(
        "could not write the trace: {}\nThe logs are in {}. To get what was saved, run:\n  {}",
        error.what(), folder_.logs().string(), how_to_recover());
  }
  note_saved();
}

void Recording::note_saved() {
  if (!options_.out.empty()) describe(options_);
  if (!options_.owns_stores()) say("the stores hold it as the run {}", cluster_.run);
  worth_keeping_ = options_.owns_stores() && options_.keep_stores;
  if (worth_keeping_) say("the stores' copies and the logs stay in {}", folder_.path.string());
}

}  // namespace laggard::launch
