#include "launch/kept_rows.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "format/file.h"
#include "model/error.h"
#include "net/cluster.h"
#include "recorder/library/layout.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsName = "settings";  // The aggregators' flags, one a line.
constexpr const char* kIdentityName = "identity";  // The run's. Release 1.0 wrote none.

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
    for (const fs::path& part : {draft / kSettingsName, draft / kIdentityName, draft})
      format::File(part, O_RDONLY).sync();
    fs::rename(draft, rows / host);
    format::File(rows, O_RDONLY).sync();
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

std::vector<fs::path> rings_in(const fs::path& host) {
  std::vector<fs::path> rings;
  std::error_code discarded;
  for (const fs::directory_entry& entry : fs::directory_iterator(host, discarded)) {
    if (entry.path().extension() == ".ring") rings.push_back(entry);
  }
  return rings;
}

uint32_t ranks_of_launch(const fs::path& host) {
  IndexEntry first{};
  std::ifstream(host / kIndexName).read(reinterpret_cast<char*>(&first), sizeof first);
  return first.ranks;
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

// A rank counts once, though its rows may be given twice.
size_t count_kept_rings(const std::vector<fs::path>& rows) {
  std::set<fs::path> names;
  for (const fs::path& host : hosts_in(rows)) {
    for (const fs::path& ring : rings_in(host)) names.insert(ring.filename());
  }
  return names.size();
}

KeptRows::KeptRows(const std::vector<fs::path>& rows) {
  std::set<fs::path> names;
  for (const fs::path& host : hosts_in(rows)) {
    if (hosts.empty()) {
      identity = read_identity(host);
      settings = read_settings(host);
    } else if (read_identity(host) != identity) {
      throw Error("{} and {} hold the rows of different runs", hosts[0].string(), host.string());
    }
    ranks = std::max(ranks, ranks_of_launch(host));
    for (const fs::path& ring : rings_in(host)) {
      names.insert(ring.filename());
      const Released freed = released_from(ring);
      released = {released.anything || freed.anything, std::max(released.steps, freed.steps)};
    }
    if (hosts.empty() || names.size() > rings) hosts.push_back(host);
    rings = names.size();
  }
}

}  // namespace laggard::launch
