#include "launch/kept_rows.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <thread>

#include "format/file.h"
#include "launch/host/launch_files.h"
#include "launch/host/ring_folder.h"
#include "launch/stray_rows.h"
#include "launch/work_folder.h"
#include "model/error.h"
#include "recorder/library/clock.h"
#include "recorder/ring.h"
#include "salvage/kept_rows.h"
#include "salvage/seal_host.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

// A disk that hangs for so long counts as one that fails. The job may have little time left.
constexpr std::chrono::seconds kPatienceWithDisk(5);
// A thread that has used so much of a core meanwhile does not hang, but has much to seal.
constexpr int64_t kLeastWorkNs = 20'000'000;

// Its identity, which is the name of its ring folders.
std::string job_of(const wire::Launch& launch) { return fs::path(launch.spare_folder()).stem(); }

bool is_folder_of(const fs::path& path, uid_t owner) {
  struct stat status = {};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == owner;
}

// Anybody can learn these names, and be first to make a folder or a link there. Some file systems
// show all that a user makes as another's, and then the working folder too.
bool is_own_folder(const fs::path& path, const wire::Launch& launch) {
  struct stat work = {};
  return is_folder_of(path, geteuid()) ||
         (format::has_appeared(path) && stat(launch.folder().c_str(), &work) == 0 &&
          is_folder_of(path, work.st_uid));
}

void make_own_folder(const fs::path& path, const wire::Launch& launch) {
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) format::fail_to("create", path);
  if (!is_own_folder(path, launch))
    throw Error("cannot make a folder of its own at {}", path.string());
}

// Ranks may have begun, gone on or ended since `file` was written, or it may have been damaged. But
// rings may also have been removed.
bool should_replace(const fs::path& file, const std::string& bytes) {
  const salvage::KeptRows old({file});
  salvage::KeptRows fresh;
  fresh.add(fresh.hold(bytes), "the rings");
  const auto is_news = [&](const auto& entry) { return !old.has_ends_of({entry.first, 1}); };
  return fresh.rings() >= old.rings() && std::ranges::any_of(fresh.processes(), is_news);
}

void keep_in(const fs::path& rows, const wire::Launch& launch, const std::string& host,
             const fs::path& rings) {
  salvage::make_lasting_folders(rows.parent_path());
  make_own_folder(rows, launch);
  format::File(rows.parent_path(), O_RDONLY).sync();
  segment::Origin origin;
  origin.set_run(launch.run());
  origin.set_identity(launch.identity());
  origin.set_host(host);
  origin.set_launch_depth(launch_depth(rings));
  origin.set_earlier_namesakes(earlier_namesakes(rings));
  *origin.mutable_settings() = launch.settings();
  const std::string bytes = salvage::seal_ring_folder(rings, origin, rows / ('.' + host));
  if (!fs::exists(rows / host) || should_replace(rows / host, bytes))
    salvage::write_segment_file(rows, host, bytes);
}

struct Standstill : Error {
  Standstill(const fs::path& path, std::shared_future<void> work)
      : Error("writing {} stood still for {} s", path.string(), kPatienceWithDisk.count()),
        work(std::move(work)) {}

  std::shared_future<void> work;
};

// Throws what `work` throws, or Standstill if it stands still. Then it goes on by itself, and later
// work on that path waits for it.
void within_patience(const fs::path& path, const std::function<void()>& work) {
  static std::mutex mutex;
  static std::map<fs::path, std::shared_future<void>> latest;
  std::unique_lock lock(mutex);
  std::packaged_task<void()> task([earlier = latest[path], work] {
    if (earlier.valid()) earlier.wait();
    work();
  });
  const std::shared_future<void> result = task.get_future();
  clockid_t clock{};
  try {
    std::thread thread(std::move(task));
    pthread_getcpuclockid(thread.native_handle(), &clock);
    thread.detach();
  } catch (const std::system_error&) {  // A job at its limit of processes still keeps its rows.
    lock.unlock();
    return work();
  }
  latest[path] = result;
  lock.unlock();
  for (int64_t used_ns = 0; result.wait_for(kPatienceWithDisk) == std::future_status::timeout;) {
    const int64_t before_ns = std::exchange(used_ns, clock_ns(clock));
    if (used_ns - before_ns < kLeastWorkNs) throw Standstill(path, result);
  }
  result.get();
}

}  // namespace

std::vector<fs::path> rows_folders_of(const wire::Launch& launch) {
  const fs::path beside =
      launch.out().empty() ? fs::path(launch.folder()) : fs::path(launch.out()).parent_path();
  const std::string name = fmt::format("{}.{}.rows", launch.run(), job_of(launch));
  return {beside / name, fs::path(launch.spare_folder()) / name};
}

fs::path rows_in_memory(const wire::Launch& launch) {
  return kSharedMemory / fs::path(job_of(launch)) / rows_folders_of(launch).front().filename();
}

std::vector<fs::path> own_rows_folders_of(const wire::Launch& launch) {
  std::vector<fs::path> folders = rows_folders_of(launch);
  if (!is_own_folder(launch.spare_folder(), launch)) folders.pop_back();
  if (const fs::path last = rows_in_memory(launch); is_own_folder(last.parent_path(), launch))
    folders.push_back(last);
  if (const WorkFolder work{launch.folder()}; !work.path.empty())
    folders.insert(folders.end(), {work.agents_rows(), work.heard_rows()});
  std::erase_if(folders, [&](const fs::path& rows) { return !is_own_folder(rows, launch); });
  return folders;
}

fs::path spare_folder_for(const fs::path& rings) {
  std::error_code none;
  fs::path spare = fs::absolute(fs::temp_directory_path(none), none) / rings.filename();
  // A ring folder goes with its job.
  if (fs::equivalent(spare.parent_path(), rings.parent_path(), none)) spare += ".spare";
  return spare;
}

fs::path make_spare_folder(const wire::Launch& launch) {
  make_own_folder(launch.spare_folder(), launch);
  return launch.spare_folder();
}

namespace {

Detour keep_elsewhere(const wire::Launch& launch, const std::string& host, const fs::path& rings,
                      const std::string& failure) {
  const std::vector<fs::path> folders = rows_folders_of(launch);
  const fs::path memory = rows_in_memory(launch);
  try {
    within_patience(folders.back() / host, [=] {
      make_spare_folder(launch);
      keep_in(folders.back(), launch, host, rings);
    });
    std::error_code none;
    if (!fs::equivalent(folders.back(), memory, none))
      return {fmt::format("the last rows are in {}: {}", folders.back().string(), failure)};
  } catch (const std::exception&) {
    keep_in(memory, launch, host, rings);
  }
  return {
      fmt::format("the last rows stay in {}, until you remove them: {}", memory.string(), failure),
      /*is_in_memory=*/true};
}

}  // namespace

// The other places may be this host's alone. So a disk that stands still is waited for all the
// same, once they have a copy.
Detour keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                         const fs::path& rings) {
  const fs::path rows = rows_folders_of(launch).front();
  std::optional<Detour> detour;
  try {
    try {
      within_patience(rows / host, [=] { keep_in(rows, launch, host, rings); });
    } catch (const Standstill& standstill) {
      try {
        detour = keep_elsewhere(launch, host, rings, standstill.what());
      } catch (const std::exception&) {
        detour.reset();
      }
      standstill.work.get();
    }
    return {};
  } catch (const std::exception& error) {
    return detour ? *detour : keep_elsewhere(launch, host, rings, error.what());
  }
}

bool has_flawed_rows_on_disk(const wire::Launch& launch, const std::string& host) {
  std::vector<fs::path> files = own_rows_folders_of(launch);
  for (fs::path& file : files) file /= host;
  return std::ranges::any_of(files, [](const fs::path& file) {
    const salvage::KeptRows rows({file});
    return (rows.rings() == 0 || !rows.doubt().empty() || !rows.unread().empty()) &&
           fs::exists(file);
  });
}

void adopt_stray_rows(const wire::Launch& launch) {
  const fs::path rows = rows_folders_of(launch).front();
  if (!is_own_folder(rows, launch)) return;
  try {
    for (const auto& [host, bytes] : stray_rows_that_complete(own_rows_folders_of(launch))) {
      salvage::write_segment_file(rows, host.filename(), bytes);
      fs::remove(host);
      rmdir(host.parent_path().c_str());  // Only once it is empty.
    }
  } catch (const std::exception&) {  // Another writer may have been quicker.
    return;
  }
}

void discard_kept_rows(const wire::Launch& launch, const std::string& host) {
  std::error_code ignored;
  for (const fs::path& rows : own_rows_folders_of(launch)) {
    fs::remove_all(rows / host, ignored);
    fs::remove(rows, ignored);  // Only once it is empty, like the next.
  }
  rmdir(launch.spare_folder().c_str());
}

}  // namespace laggard::launch
