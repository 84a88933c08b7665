#include "store/store.h"
#include "store/guarded_folder.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <utility>

#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "format/file.h"
#include "model/error.h"
#include "net/event_loop.h"
#include "salvage/own_copies.h"
#include "store/stand_in.h"

namespace laggard::cli {
namespace {

// Each wake-up may take a core from the application, and only retries and scrubbing wait for one.
constexpr std::chrono::milliseconds kTick(100);
// Reads that have failed for so long are taken for bad sectors, which only a write mends.
constexpr std::chrono::seconds kPassingFault(5);
// A file for each of the disk's threads, the links that it dials, and what every process has open.
constexpr unsigned kSpareDescriptors = store::kStoreThreads + 16;

struct Flags {
  ClusterFlags cluster;
  store::StoreOptions options;
  std::filesystem::path data;
  std::string listen;
  std::string replace_at;
  bool scratch = false;
  bool of_a_job = false;
  uint64_t scrub_mb_per_second = options.scrub_bytes_per_second / 1'000'000;
  uint64_t scrub_pause_seconds = options.scrub_pause / std::chrono::seconds(1);
};

// A disk that fails as a whole has no bad sectors, and may come back with all that it had.
bool has_a_sound_part(const std::filesystem::path& folder) try {
  const std::unique_ptr<store::Disk> disk = store::open_data_folder(folder);
  if (store::read_roster(*disk)) return true;
  store::SlotFile probe(*disk, ".", "probe");
  probe.save(store::Roster());
  const bool is_sound = probe.is_whole();
  disk->remove(probe.path());
  return is_sound;
} catch (const Error&) {
  return false;
}

// Only opening the folder can throw a PassingFault: a store that runs tries its writes again.
void serve_folder(net::EventLoop& loop, const Flags& flags, const store::StoreOptions& options) {
  std::unique_ptr<store::Disk> disk =
      store::open_data_folder(flags.data, flags.scratch    ? store::Keeping::kScratch
                                          : flags.of_a_job ? store::Keeping::kLasting
                                                           : store::Keeping::kPinned);
  if (flags.of_a_job && !flags.scratch) disk = store::guard_folder(std::move(disk), flags.data);
  store::Store store(loop, *disk, options);
  loop.serve(store);
  if (store.retirement()) throw Error("{}", *store.retirement());
}

int serve(const Flags& flags) {
  const net::Cluster cluster = flags.cluster.cluster();
  const std::string secret = net::read_secret_file(cluster.secret_file);
  store::StoreOptions options = flags.options;
  options.cluster = net::cluster_identity(secret);
  options.stores = cluster.stores;
  options.is_strangers = salvage::is_strangers_segment;
  options.scrub_bytes_per_second = flags.scrub_mb_per_second * 1'000'000;
  options.scrub_pause = std::chrono::seconds(flags.scrub_pause_seconds);
  if (!flags.replace_at.empty()) {
    net::split_address(flags.replace_at);
    options.predecessor = std::exchange(options.stores[options.index], flags.replace_at);
    options.replace = true;
  }
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is then a full disk like any other.

  // Listening comes first, so that a mistaken address leaves no folder behind.
  net::EventLoop loop(
      {.secret = secret,
       .listen = flags.listen.empty() ? options.stores[options.index] : flags.listen,
       .tick = kTick,
       .worker_threads = flags.scratch ? 0 : store::kStoreThreads,
       .spare_descriptors = kSpareDescriptors});
  net::Time began_at = loop.now();
  for (bool first = true;; first = false) {
    try {
      serve_folder(loop, flags, options);
      return 0;
    } catch (const format::PassingFault& fault) {
      if (first) spdlog::error("store {}: {}; retrying", options.index, fault.what());
      store::StandIn stand_in(loop, options.index, fault.what());
      loop.serve(stand_in);
      if (stand_in.was_stopped()) return 0;
      if (!dynamic_cast<const format::DiskFault*>(&fault) || !has_a_sound_part(flags.data))
        began_at = loop.now();
      options.unreadable_state = loop.now() - began_at >= kPassingFault
                                     ? store::Unreadable::kIsLost
                                     : store::Unreadable::kThrows;
    }
  }
}

void define(CLI::App& app, Flags& flags) {
  add_number(app, "--index", 0, store::kStores - 1, flags.options.index,
             "Which of the three stores this is: 0, 1 or 2")
      ->required();
  add_value(app, "--data", "DIR", flags.data,
            "The folder for its logs; an empty one is filled by peers")
      ->required();
  add_value(app, "--listen", "HOST:PORT", flags.listen,
            "Where to listen, if not at the store's own address");
  add_value(app, "--replace-at", "HOST:PORT", flags.replace_at,
            "Take over this index at a new address, and retire the old store for good");
  app.add_flag("--replace-alone,!--replace-together", flags.options.replace_alone,
               "Wait for another replacement to be filled first, as by default, or give up what "
               "only the two old stores held")
      ->needs("--replace-at");
  add_number(app, "--scrub-mb-per-second", 1, 100'000, flags.scrub_mb_per_second,
             "How fast to read the logs in search of damage")
      ->capture_default_str();
  add_number(app, "--scrub-pause-seconds", 1, 1'000'000, flags.scrub_pause_seconds,
             "Between two such readings")
      ->capture_default_str();
  // Without syncs and threads, small blocks are saved five times as fast. It is off because a power
  // loss then loses them. Only `replay`, which can be repeated, sets it. See
  // journal/pipeline-speed.md.
  app.add_flag("--scratch", flags.scratch)->group("");
  app.add_flag("--of-a-job", flags.of_a_job)->group("");
  flags.cluster.add_to(app);
  app.footer(
      "Examples:\n"
      "  laggard store --cluster cluster.json --index 0 --data /var/lib/laggard\n"
      "  laggard store --cluster cluster.json --index 2 --data new --replace-at spare:7100");
}

const Command kCommand(Topic::kOperate, "store", "Run one of the three stores", define, serve);

}  // namespace
}  // namespace laggard::cli
