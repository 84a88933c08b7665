#include "launch/recording.h"

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <regex>
#include <set>
#include <thread>
#include <utility>

#include "format/new_file.h"
#include "launch/ending.h"
#include "launch/free_name.h"
#include "launch/process/console.h"
#include "launch/site/interface.h"
#include "model/error.h"
#include "query/describe.h"
#include "salvage/completion.h"
#include "store/client.h"
#include "store/close.h"
#include "store/protocol.h"
#include "store/reserve.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

using store::kStores;

constexpr auto kRootIsForgotten = 2s;
// With the patience of one more try, that is less than `run` waits after a short command.
constexpr auto kContesting = 6s;
// Each contest for a name lasts as long as the stores' syncs.
constexpr auto kSlowContest = 150ms;

// A job array, or a job that is requeued, runs the same command again. The names that the stores
// list cost no question. Those of jobs that start at this moment do, so a job that keeps losing
// strides ahead, and not in step with the others.
store::Reservation reserve_name(net::Cluster& cluster, bool may_rename) {
  static const std::regex of_a_later_launch(R"((.*)\.launch\d+)");  // Those come with the first's.
  constexpr uint32_t kLossesInOrder = 8;
  constexpr uint32_t kLongestStride = 1000;  // For each loss, after a slow contest.
  const std::string wanted = cluster.run;
  const auto began = std::chrono::steady_clock::now();
  store::Reservations reservations(cluster);
  std::set<std::string> listed;
  for (const std::string& run : reservations.namesakes_of(wanted)) {
    std::smatch parts;  // Its first may have been removed.
    listed.insert(std::regex_match(run, parts, of_a_later_launch) ? parts.str(1) : run);
  }
  std::random_device random;
  for (uint64_t number = 2, losses = 0;; ++number) {
    store::require_run_name(cluster.run);
    if (!listed.contains(cluster.run) && !std::regex_match(cluster.run, of_a_later_launch)) {
      const store::Reservation reservation = reservations.reserve(cluster.run);
      const bool is_contested = reservation == store::Reservation::kContested;
      if (reservation != store::Reservation::kTaken && !is_contested) return reservation;
      const auto taken = std::chrono::steady_clock::now() - began;
      if (may_rename && taken > kContesting) return store::Reservation::kContested;
      ++losses;
      if ((is_contested || losses > 1) && taken > kSlowContest)
        number += random() % (kLongestStride * losses);
      if (losses > kLossesInOrder) number += random() % (losses * losses);
    }
    if (!may_rename && store::look_up_run(cluster, wanted).is_removed)
      throw Error("run {} was removed, and its name stays taken; give another --run", wanted);
    if (!may_rename)
      throw Error("the stores have a run called {} already; give another --run", wanted);
    const std::string ending = fmt::format(".{}", number);
    cluster.run = wanted.substr(0, store::kMaxRunNameBytes - ending.size()) + ending;
  }
}

// The command may remove the current folder, so the path must not lead through it to its parents.
fs::path from_the_root(const fs::path& path) {
  if (path.is_absolute()) return path;
  fs::path whole = fs::current_path();
  auto part = path.begin();
  for (; part != path.end() && (*part == ".." || *part == "."); ++part) {
    if (*part == "..") whole = whole.parent_path();
  }
  for (; part != path.end(); ++part) whole /= *part;
  return whole;
}

// Refuses a bad path now rather than after the run.
void check_out(const RecordingOptions& options) {
  if (options.out.empty()) return;
  try {
    format::NewFile::check(options.out);
  } catch (const Error&) {
    if (!options.out_is_a_wish || first_free(options.out) == options.out) throw;
    format::NewFile::check(private_name(options.out));
  }
}

// Returns false if it is in use. Of two jobs that find it empty, only one makes the logs' folder.
bool claim_folder(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) {
    std::error_code unreadable;
    if (!fs::is_directory(path, unreadable) || !fs::is_empty(path, unreadable)) return false;
    if (mkdir(WorkFolder{path}.logs().c_str(), S_IRWXU) == 0) return true;
    if (errno == EEXIST) return false;
  }
  throw Error("cannot make the working folder {}: {}", path.string(), std::strerror(errno));
}

WorkFolder make_folder(const RecordingOptions& options) {
  if (options.work_folder.empty()) {
    std::string path =
        from_the_root(options.out.empty() ? "laggard" : options.out).string() + ".work-XXXXXX";
    if (mkdtemp(path.data()) != nullptr && claim_folder(path)) return {path};
    throw Error("cannot make the working folder {}: {}", path, std::strerror(errno));
  }
  const fs::path taken = take_name(options.work_folder, [&](const fs::path& path) {
    if (claim_folder(path)) return true;
    if (options.work_folder_is_a_wish) return false;
    throw Error("cannot make the working folder {}: {}", path.string(), std::strerror(EEXIST));
  });
  if (taken != options.work_folder)
    say("{} exists; using {} instead", options.work_folder.string(), taken.string());
  return {from_the_root(taken)};
}

}  // namespace

void claim_run(RecordingOptions& options, bool must_record) {
  check_out(options);  // Before a name is used up.
  if (options.cluster) options.run = options.cluster->run;
  if (!options.owns_aggregators()) {
    options.run_identity = options.cluster->run_identity;
    if (!must_record) return;
    const store::RunListing given = store::look_up_run(*options.cluster, options.run);
    if (given.stores_with_end >= 2 || given.is_removed) {
      throw Error("the run {} has {}; start the aggregators of a new one", options.run,
                  given.is_removed ? "been removed" : "ended already");
    }
    if (given.records == 0) return;
    say("the given aggregators serve another job, so this one gets aggregators of its own");
    options.cluster->aggregators.clear();
  }
  std::random_device random;
  options.run_identity = fmt::format("{:08x}{:08x}", random(), random());
  if (options.run.empty()) {
    options.run = fmt::format("run-{:%Y%m%d-%H%M%S}-{:.8}", fmt::gmtime(std::time(nullptr)),
                              options.run_identity);
  }
  if (options.owns_stores()) return;
  net::Cluster& cluster = *options.cluster;
  cluster.run = options.run;
  cluster.run_identity = options.run_identity;
  if (const store::Reservation reservation = reserve_name(cluster, must_record);
      reservation != store::Reservation::kReserved && must_record) {
    options.cluster.reset();
    return say("two of the given stores {}, so this run gets stores of its own",
               reservation == store::Reservation::kUnanswered ? "do not answer or take no more runs"
                                                              : "are too slow to reserve a name");
  }
  if (cluster.run != options.run)
    say("the name {} is taken; using {} instead", options.run, cluster.run);
  options.run = cluster.run;
}

WorkFolder make_work_folder(const RecordingOptions& options) {
  check_out(options);
  if (options.out.empty() && options.owns_stores())
    throw Error("give --out, the trace file to write");
  if (!options.run.empty()) store::require_run_name(options.run);
  if (options.cluster) net::read_secret_file(options.cluster->secret_file);
  return make_folder(options);
}

Prepared prepare_run(const RecordingOptions& options, const WorkFolder& folder) {
  check_out(options);
  store::require_run_name(options.run);
  net::Cluster cluster = options.cluster.value_or(net::Cluster{});
  cluster.run = options.run;
  cluster.run_identity = options.run_identity;
  if (options.cluster) cluster.secret_file = from_the_root(cluster.secret_file);
  const fs::path out = options.out.empty() ? fs::path() : from_the_root(options.out);
  if (options.owns_stores()) {
    cluster.secret_file = folder.path / "secret";
    cluster.trace_file = out;
    net::create_secret_file(cluster.secret_file);
  }
  return {folder, cluster, out, net::read_secret_file(cluster.secret_file)};
}

void restore_secret(const Prepared& prepared) {
  const fs::path& path = prepared.cluster.secret_file;
  if (path.parent_path() != prepared.folder.path || fs::exists(path)) return;
  mkdir(prepared.folder.path.c_str(), S_IRWXU);  // The folder around it is the user's to make.
  format::NewFile file(path, format::NewFile::Access::kPrivate);
  file.append(prepared.secret + '\n');
  file.finish();
}

std::string describe_trace(const fs::path& path) {
  const query::Trace trace = query::Trace::open_file(path);
  return fmt::format("{}: {} ranks, {} regions, {} steps ({} in gaps), {} bytes", path.string(),
                     trace.ranks(), trace.regions().size(), trace.steps(),
                     query::count_steps(trace).gap, trace.stored_bytes());
}

Recording::Recording(RecordingOptions options, Upkeep upkeep)
    : options_(std::move(options)), roles_(upkeep) {
  Prepared prepared = prepare_run(options_, make_work_folder(options_));
  folder_ = std::move(prepared.folder);
  cluster_ = std::move(prepared.cluster);
}

Recording::~Recording() {
  roles_.kill_all();
  std::error_code ignored;
  if (!worth_keeping_ && options_.work_folder.empty()) fs::remove_all(folder_.path, ignored);
}

void Recording::start_here(uint32_t aggregator_count, const Arguments& settings) {
  const auto reserve = [&](uint32_t count) {
    std::vector<net::Address> addresses;
    while (addresses.size() < count) addresses.push_back(ports_.emplace_back(kLoopback).address());
    return addresses;
  };
  if (options_.aggregator_count != 0) aggregator_count = options_.aggregator_count;
  if (options_.owns_stores()) cluster_.stores = reserve(kStores);
  if (options_.owns_aggregators()) cluster_.aggregators = reserve(aggregator_count);
  folder_.write_cluster_file(cluster_);
  Arguments store_flags = cluster_flags();
  if (options_.can_be_repeated && options_.work_folder.empty())
    store_flags.emplace_back("--scratch");
  for (uint32_t index = 0; index < kStores && options_.owns_stores(); ++index) {
    roles_.start(folder_.store(store_flags, index));
  }
  for (uint32_t index = 0; index < aggregator_count && options_.owns_aggregators(); ++index) {
    roles_.start(folder_.aggregator(join(cluster_flags(), settings), index));
  }
}

void Recording::start_agent(const std::string& host, const fs::path& rings, const Arguments& flags,
                            Priority priority) {
  Role agent = folder_.agent(join(cluster_flags(), flags), host, rings);
  agent.priority = priority;
  roles_.start(std::move(agent));
}

void Recording::tend() {
  roles_.tend();
  if (options_.owns_stores()) return;
  if (!moves_) moves_.emplace(cluster_);
  const std::vector<net::Address> stores = moves_->look();
  if (std::exchange(cluster_.stores, stores) != stores) folder_.write_cluster_file(cluster_);
}

void Recording::save(bool ended) {
  roles_.kill_all();
  if (!options_.owns_stores()) {
    if (!ended) {
      std::this_thread::sleep_for(kRootIsForgotten);
      salvage::close_on_stores(cluster_, cluster_.run);
    }
    if (!options_.out.empty()) store::save_trace_file(cluster_, cluster_.run, options_.out);
    return;
  }
  // Their folders hold all that they saved, and can be read even if a store cannot be restarted.
  std::vector<fs::path> folders;
  for (uint32_t index = 0; index < kStores; ++index) {
    if (fs::exists(folder_.store_folder(index))) folders.push_back(folder_.store_folder(index));
  }
  if (folders.empty()) throw Error("no store has started");
  const store::Closed closed = salvage::close_from_folders(folders, cluster_.run, options_.out);
  if (!closed.damage.empty()) throw Error("{}", closed.damage);
}

std::string Recording::keep_for_recovery() {
  worth_keeping_ = true;
  Arguments close = {"laggard", "close"};
  if (options_.owns_stores()) {
    for (uint32_t index = 0; index < kStores; ++index) {
      close = join(close, {"--data", folder_.store_folder(index)});
    }
  } else {
    close = join(close, {"--cluster", folder_.cluster_file(), cluster_.run});
  }
  close = join(close, {"--out", first_free(options_.out.empty() ? "run.lag" : options_.out)});
  return fmt::format("The logs are in {}. To get what was saved, run:\n  {}",
                     folder_.logs().string(), shell_line(close));
}

}  // namespace laggard::launch
