#include "launch/kept_rows.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "format/file.h"
#include "launch/ending.h"
#include "launch/protocol/layout.h"
#include "launch/recording.h"
#include "launch/ring_copy.h"
#include "model/error.h"
#include "recorder/ring.h"
#include "store/client.h"
#include "store/close.h"
#include "store/protocol.h"
#include "tree/run_settings.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsName = "settings";  // The aggregators' flags, one a line.
constexpr const char* kIdentityName = "identity";  // The run's. Release 1.0 wrote none.
// Longer than the root waits for the rows of a host that is gone.
constexpr std::chrono::seconds kPatience(25);

// Those that are still being written have a dot in front.
std::vector<fs::path> hosts_in(const std::vector<fs::path>& folders) {
  std::vector<fs::path> hosts;
  for (const fs::path& rows : folders) {
    std::error_code absent;
    for (const fs::directory_entry& entry : fs::directory_iterator(rows, absent)) {
      if (!entry.path().filename().string().starts_with('.')) hosts.push_back(entry);
    }
  }
  return hosts;
}

void keep_in(const fs::path& rows, const wire::Launch& launch, const std::string& host,
             const fs::path& rings) {
  if (fs::exists(rows / host)) return;  // From before this host's supervisor restarted.
  fs::create_directories(rows.parent_path());
  mkdir(rows.c_str(), S_IRWXU);
  const fs::path draft = rows / ('.' + host);
  fs::remove_all(draft);
  try {
    copy_ring_folder(rings, draft);
    net::replace_file(draft / kSettingsName,
                      fmt::format("{}\n", fmt::join(launch.settings(), "\n")));
    net::replace_file(draft / kIdentityName, launch.identity());
    fs::rename(draft, rows / host);
  } catch (const std::exception&) {
    fs::remove_all(draft);
    throw;
  }
}

Arguments read_settings(const fs::path& host) {
  std::ifstream file(host / kSettingsName);
  if (!file) throw Error("{} does not hold a host's rows", host.string());
  Arguments settings;
  for (std::string line; std::getline(file, line);) settings.push_back(line);
  return settings;
}

std::string read_identity(const fs::path& host) {
  std::string identity;
  std::ifstream(host / kIdentityName) >> identity;
  return identity;
}

uint32_t aggregators_for_rings(const fs::path& host) {
  const auto rings = watch_ring_folder(host)->find_new();
  const uint32_t ranks = rings.empty() ? 0 : rings.front()->status().ranks;
  return aggregators_for(Tiling{ranks + 1}.tiles());
}

}  // namespace

std::vector<fs::path> rows_folders_of(const wire::Launch& launch) {
  const fs::path beside =
      launch.out().empty() ? fs::path(launch.folder()) : fs::path(launch.out()).parent_path();
  const fs::path spare = launch.spare_folder();  // Its name is the job's identity.
  const std::string name = fmt::format("{}.{}.rows", launch.run(), spare.filename().string());
  return {beside / name, spare / name};
}

fs::path make_spare_folder(const wire::Launch& launch) {
  const char* const path = launch.spare_folder().c_str();
  struct stat status = {};
  mkdir(path, S_IRWXU);
  if (lstat(path, &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    throw Error("cannot make a folder of its own at {}", path);
  }
  return path;
}

std::string keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                              const fs::path& rings) {
  const std::vector<fs::path> folders = rows_folders_of(launch);
  try {
    keep_in(folders.front(), launch, host, rings);
    return {};
  } catch (const std::exception& error) {
    make_spare_folder(launch);
    keep_in(folders.back(), launch, host, rings);
    return fmt::format("the last rows are in {}: {}", folders.back().string(), error.what());
  }
}

void discard_kept_rows(const wire::Launch& launch, const std::string& host) {
  std::error_code ignored;
  for (const fs::path& rows : rows_folders_of(launch)) {
    fs::remove_all(rows / host, ignored);
    fs::remove(rows, ignored);  // Only once it is empty, like the next.
  }
  fs::remove(launch.spare_folder(), ignored);
}

size_t count_kept_rings(const std::vector<fs::path>& rows) {
  size_t rings = 0;
  for (const fs::path& host : hosts_in(rows)) {
    std::error_code discarded;
    for (const fs::directory_entry& entry : fs::directory_iterator(host, discarded)) {
      rings += entry.path().extension() == ".ring";
    }
  }
  return rings;
}

bool complete_run(const Completion& completion) {
  const std::vector<fs::path> hosts = hosts_in(completion.rows);
  for (const fs::path& host : hosts) {
    if (read_identity(host) == read_identity(hosts.front())) continue;
    throw Error("{} and {} hold the rows of different runs", hosts.front().string(), host.string());
  }
  std::vector<fs::path> folders = completion.folders;
  std::erase_if(folders, [](const fs::path& folder) {
    return !format::has_appeared(folder / store::kRunsFolder);
  });
  const bool ends_on_cluster = completion.cluster && !completion.only_reads_cluster;
  if (hosts.empty() && ends_on_cluster) {
    store::close_run(*completion.cluster, completion.run);
    if (!completion.out.empty())
      store::save_trace_file(*completion.cluster, completion.run, completion.out);
    return true;
  }
  RecordingOptions options;
  options.out = completion.out;
  options.run = completion.run;
  if (!hosts.empty()) options.run_identity = read_identity(hosts.front());
  if (ends_on_cluster) options.cluster.emplace(*completion.cluster).aggregators.clear();
  Recording recording(options, Upkeep::kInBatchJob);
  const WorkFolder& scratch = recording.folder();
  // Any two stores hold all that was saved, but hosts that share no disk see fewer folders.
  if (completion.cluster && !ends_on_cluster && folders.size() < 2) {
    try {
      store::copy_to_new_stores(*completion.cluster, completion.run, {scratch.path / "fetched"});
      folders.push_back(scratch.path / "fetched");
    } catch (const Error&) {
      if (completion.folders.empty() || (folders.empty() && hosts.empty())) throw;
    }
  }
  if (hosts.empty()) {
    store::close_from_folders(folders, completion.run, completion.out, store::InUse::kRead);
    return true;
  }
  if (!ends_on_cluster)
    store::copy_to_new_stores(folders, completion.run,
                              {scratch.store_folder(0), scratch.store_folder(1)});
  // Agents free the rows that are saved, so they get copies.
  for (const fs::path& host : hosts)
    copy_ring_folder(host, scratch.path / "rows" / host.filename());
  recording.start_here(aggregators_for_rings(hosts.front()), read_settings(hosts.front()));
  for (const fs::path& host : hosts) {
    recording.start_agent(host.filename(), scratch.path / "rows" / host.filename());
  }
  StallClock stall;
  const auto decide = [&](const tree::RunProgress& progress) {
    stall.note(progress);
    recording.roles().tend();
    const bool is_stuck = recording.roles().failing() || stall.stalled_for() >= kPatience;
    return is_stuck ? tree::NextMove::kLeave : tree::NextMove::kEndRun;
  };
  if (!wait_for_end(recording.cluster(), decide, [] { return true; }))
    throw Error("the stores did not take the kept rows");
  recording.save(true);
  return completion.folders.empty() || !folders.empty();
}

}  // namespace laggard::launch
