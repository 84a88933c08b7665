#include "launch/kept_rows.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <functional>
#include <set>
#include <sstream>
#include <utility>

#include "format/file.h"
#include "launch/host/ring_folder.h"
#include "model/error.h"
#include "net/cluster.h"
#include "paths/layout.h"
#include "recorder/library/layout.h"
#include "recorder/ring.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsName = "settings";  // The aggregators' flags, one a line.
constexpr const char* kIdentityName = "identity";  // The run's. Release 1.0 wrote none.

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

// Another user's rows may be given, but not slipped in beside one's own. Those that are still being
// written have a dot in front.
std::vector<fs::path> hosts_in(std::vector<fs::path> folders) {
  const auto is_own = [](const fs::path& rows) { return is_folder_of(rows / ".", geteuid()); };
  if (std::ranges::any_of(folders, is_own)) std::erase_if(folders, std::not_fn(is_own));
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
  fs::create_directories(rows.parent_path());
  make_own_folder(rows, launch);
  if (fs::exists(rows / host)) return;  // From before this host's supervisor restarted.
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

// An agent finds only those that the index lists.
std::vector<IndexEntry> rings_in(const fs::path& host, const RingHeads& heads) {
  std::ifstream file(host / kIndexName, std::ios::binary);
  if (!file) return {};
  std::ostringstream whole;
  whole << file.rdbuf();
  std::string bytes = whole.str();
  heads.mend(kIndexName, bytes);
  std::vector<IndexEntry> rings;
  std::istringstream index(bytes);
  for (IndexEntry entry{}; index.read(reinterpret_cast<char*>(&entry), sizeof entry);) {
    std::error_code discarded;
    if (fs::exists(host / ring_file_name(entry.rank).data(), discarded)) rings.push_back(entry);
  }
  return rings;
}

std::vector<IndexEntry> rings_in(const fs::path& host) { return rings_in(host, RingHeads(host)); }

bool has_path_files(const fs::path& host) {
  return std::ranges::any_of(fs::directory_iterator(host), [](const fs::directory_entry& entry) {
    return paths::is_of_paths(entry.path().filename().string());
  });
}

std::chrono::nanoseconds opening_of(const fs::path& host, const IndexEntry& ring) {
  RingShape shape{};
  std::ifstream(host / ring_file_name(ring.rank).data(), std::ios::binary)
      .read(reinterpret_cast<char*>(&shape), sizeof shape);
  return std::chrono::nanoseconds(shape.opened_unix_ns);
}

// The folders that the job's hosts have made beside `rows`, for launches that they never heard of.
std::vector<fs::path> stray_rows_beside(const fs::path& rows, const wire::Launch& launch) {
  const std::string start = launch.identity().substr(0, launch.identity().find('-')) + '-';
  const std::string end = fmt::format(".{}.rows", job_of(launch));
  std::vector<fs::path> folders;
  for (const fs::path& path : fs::directory_iterator(rows.parent_path())) {
    const std::string name = path.filename();
    if (path != rows && name.starts_with(start) && name.ends_with(end) &&
        is_own_folder(path, launch))
      folders.push_back(path);
  }
  return folders;
}

// None, unless they have the launch's name and size, began with it, and are just the ranks that it
// lacks.
std::vector<fs::path> hosts_that_complete(const std::vector<fs::path>& own,
                                          const std::vector<fs::path>& strays) {
  constexpr std::chrono::seconds kBeginTogether(10);
  const std::vector<IndexEntry> firsts =
      own.empty() ? std::vector<IndexEntry>() : rings_in(own.front());
  if (firsts.empty()) return {};
  const std::chrono::nanoseconds began = opening_of(own.front(), firsts.front());
  std::multiset<uint32_t> ranks;
  for (const fs::path& host : own) {
    for (const IndexEntry& ring : rings_in(host)) ranks.insert(ring.rank);
  }
  std::vector<fs::path> hosts;
  for (const fs::path& host : strays) {
    const std::vector<IndexEntry> rings = rings_in(host);
    if (rings.empty() || rings.front().ranks != firsts.front().ranks ||
        launch_name(host) != launch_name(own.front()) ||
        launch_port(host) != launch_port(own.front()) ||
        abs(opening_of(host, rings.front()) - began) > kBeginTogether) {
      continue;
    }
    hosts.push_back(host);
    for (const IndexEntry& ring : rings) ranks.insert(ring.rank);
  }
  const bool is_whole =
      ranks.size() == firsts.front().ranks && std::ranges::adjacent_find(ranks) == ranks.end();
  return is_whole ? hosts : std::vector<fs::path>();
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

Detour keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                         const fs::path& rings) {
  const std::vector<fs::path> folders = rows_folders_of(launch);
  std::string failure;
  try {
    keep_in(folders.front(), launch, host, rings);
    return {};
  } catch (const std::exception& error) {
    failure = error.what();
  }
  const fs::path memory = rows_in_memory(launch);
  try {
    make_spare_folder(launch);
    keep_in(folders.back(), launch, host, rings);
    std::error_code none;
    if (!fs::equivalent(folders.back(), memory, none))
      return {fmt::format("the last rows are in {}: {}", folders.back().string(), failure)};
  } catch (const std::exception&) {
    keep_in(memory, launch, host, rings);
  }
  return {
      fmt::format("the last rows stay in {}, for an hour at least: {}", memory.string(), failure),
      /*is_in_memory=*/true};
}

void adopt_stray_rows(const wire::Launch& launch) {
  const fs::path rows = rows_folders_of(launch).front();
  if (!is_own_folder(rows, launch)) return;
  try {
    for (const fs::path& host : hosts_that_complete(hosts_in(own_rows_folders_of(launch)),
                                                    hosts_in(stray_rows_beside(rows, launch)))) {
      net::replace_file(host / kIdentityName, launch.identity());
      format::File(host / kIdentityName, O_RDONLY).sync();
      fs::rename(host, rows / host.filename());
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

// Earlier releases did not sync the identity and the settings, so some hosts' may be empty.
KeptRows::KeptRows(const std::vector<fs::path>& rows) {
  fs::path identified;
  for (const fs::path& folder : hosts_in(rows)) {
    if (const std::string found = read_identity(folder); identity.empty()) {
      identity = found;
      identified = folder;
    } else if (!found.empty() && found != identity) {
      throw Error("{} and {} hold the rows of different runs", identified.string(),
                  folder.string());
    }
    Host& host = hosts.emplace_back(Host{folder, {}});
    const RingHeads heads(folder);
    host.has_unchecked_names = heads.is_damaged() && has_path_files(folder);
    for (const IndexEntry& ring : rings_in(folder, heads)) {
      const std::optional<Released> freed = released_from(folder, ring, heads);
      if (!freed) continue;
      host.rings.push_back(ring);
      ranks = std::max(ranks, ring.ranks);
      released.add(*freed);
    }
  }
  // A copy that lacks some rings may lack the files that name their code, too.
  std::ranges::stable_sort(hosts, std::greater(), [](const Host& host) {
    return std::pair(!host.has_unchecked_names, host.rings.size());
  });
  std::set<uint32_t> seen;
  for (Host& host : hosts) {
    std::erase_if(host.rings,
                  [&](const IndexEntry& ring) { return !seen.insert(ring.rank).second; });
    if (settings.empty() && !host.rings.empty()) settings = read_settings(host.folder);
  }
  std::erase_if(hosts, [](const Host& host) { return host.rings.empty(); });
  rings = seen.size();
}

std::string KeptRows::doubt_about_names() const {
  const auto host = std::ranges::find_if(hosts, &Host::has_unchecked_names);
  if (host == hosts.end()) return {};
  return fmt::format(
      "{} is damaged, so the files beside it cannot be checked, and may give time to the wrong "
      "functions; copy that folder again, or remove that file to take them as they are",
      (host->folder / RingHeads::kFileName).string());
}

}  // namespace laggard::launch
