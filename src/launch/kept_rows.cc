#include "launch/kept_rows.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <fstream>

#include "launch/ending.h"
#include "launch/protocol/layout.h"
#include "launch/recording.h"
#include "model/error.h"
#include "recorder/ring.h"
#include "store/close.h"
#include "store/protocol.h"
#include "tree/run_settings.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsName = "settings";  // The aggregators' flags, one a line.

// Only its files, since the folders in it are those of other launches.
void copy_ring_folder(const fs::path& from, const fs::path& to) {
  fs::create_directories(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    if (entry.is_directory()) continue;
    fs::copy(entry, to / entry.path().filename(), fs::copy_options::copy_symlinks);
  }
}

// Those that are still being written have a dot in front.
std::vector<fs::path> hosts_in(const fs::path& rows) {
  std::vector<fs::path> hosts;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(rows, absent)) {
    if (!entry.path().filename().string().starts_with('.')) hosts.push_back(entry);
  }
  return hosts;
}

Arguments read_settings(const fs::path& host) {
  std::ifstream file(host / kSettingsName);
  if (!file) throw Error("{} does not hold a host's rows", host.string());
  Arguments settings;
  for (std::string line; std::getline(file, line);) settings.push_back(line);
  return settings;
}

uint32_t aggregators_for_rings(const fs::path& host) {
  const auto rings = watch_ring_folder(host)->find_new();
  const uint32_t ranks = rings.empty() ? 0 : rings.front()->status().ranks;
  return aggregators_for(ranks / tree::RunSettings{}.tile_ranks + 1);
}

}  // namespace

fs::path rows_folder_of(const wire::Launch& launch) {
  const fs::path beside =
      launch.out().empty() ? fs::path(launch.folder()) : fs::path(launch.out()).parent_path();
  return beside / (launch.run() + ".rows");
}

void keep_rows_on_disk(const wire::Launch& launch, const std::string& host, const fs::path& rings) {
  const fs::path rows = rows_folder_of(launch);
  if (fs::exists(rows / host)) return;  // From before this host's supervisor restarted.
  fs::create_directories(rows.parent_path());
  mkdir(rows.c_str(), S_IRWXU);
  const fs::path draft = rows / ('.' + host);
  fs::remove_all(draft);
  copy_ring_folder(rings, draft);
  net::replace_file(draft / kSettingsName, fmt::format("{}\n", fmt::join(launch.settings(), "\n")));
  fs::rename(draft, rows / host);
}

void discard_kept_rows(const wire::Launch& launch, const std::string& host) {
  std::error_code ignored;
  fs::remove_all(rows_folder_of(launch) / host, ignored);
  fs::remove(rows_folder_of(launch), ignored);  // Only once it is empty.
}

bool has_kept_rows(const fs::path& rows) { return !hosts_in(rows).empty(); }

void complete_run(const Completion& completion) {
  const std::vector<fs::path> hosts = hosts_in(completion.rows);
  if (hosts.empty()) throw Error("{} holds no rows", completion.rows.string());
  RecordingOptions options;
  options.out = completion.out;
  options.run = completion.run;
  options.cluster = completion.cluster;
  if (options.cluster) {
    options.cluster->run = completion.run;
    options.cluster->aggregators.clear();
  }
  Recording recording(options, Upkeep::kInBatchJob, IfTaken::kResume);
  const WorkFolder& scratch = recording.folder();
  if (options.owns_stores()) {
    store::copy_to_new_stores(completion.folders, completion.run,
                              {scratch.store_folder(0), scratch.store_folder(1)});
  }
  // Agents free the rows that are saved, so they get copies.
  for (const fs::path& host : hosts)
    copy_ring_folder(host, scratch.path / "rows" / host.filename());
  recording.start_here(aggregators_for_rings(hosts.front()), read_settings(hosts.front()));
  for (const fs::path& host : hosts) {
    recording.start_agent(host.filename(), scratch.path / "rows" / host.filename());
  }
  const bool ended = end_run(recording.cluster(), [&] {
    recording.tend();
    return !recording.failing();
  });
  if (!ended) throw Error("the stores did not take the rows in {}", completion.rows.string());
  recording.save(true);
}

}  // namespace laggard::launch
