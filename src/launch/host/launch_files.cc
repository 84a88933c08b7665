#include "launch/host/launch_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "launch/protocol/assignment.h"
#include "launch/site/interface.h"
#include "model/sequences.h"
#include "paths/layout.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"
#include "recorder/library/outside_ring.h"
#include "recorder/library/ring_file.h"
#include "recorder/mapped_ring.h"
#include "recorder/ring.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kNameBytes = sizeof paths::kPathFileTemplate - 1;

std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code ignored;
  for (fs::directory_iterator entry(folder, ignored), end; entry != end; entry.increment(ignored))
    files.push_back(entry->path());
  return files;
}

bool is_ring(const fs::path& file) { return file.extension() == ".ring"; }

// Or a note on one, whose name begins with that file's.
bool is_of_path_file(const fs::path& file) { return paths::is_of_paths(file.filename().string()); }

auto key_of(const ProcessId& process) {
  return std::tuple(process.pid_namespace, process.start_ticks, process.pid);
}

auto process_at(const fs::path& file, size_t offset) {
  ProcessId process;
  std::ifstream(file, std::ios::binary)
      .seekg(static_cast<std::streamoff>(offset))
      .read(reinterpret_cast<char*>(&process), sizeof process);
  return key_of(process);
}

// Those in `first` whose processes have a ring in `folder`.
std::set<std::string> own_path_files(const fs::path& first, const fs::path& folder) {
  std::set<decltype(process_at({}, 0))> processes;
  const Descriptor rings(open(folder.c_str(), O_PATH | O_CLOEXEC));
  for (const fs::path& file : files_in(folder)) {
    if (RingShape shape{};
        is_ring(file) &&
        read_from_ring(rings.get(), std::atoi(file.stem().c_str()), 0, &shape, sizeof shape))
      processes.insert(key_of(shape.process));
  }
  processes.erase({0, 0, 0});
  std::set<std::string> names;
  for (const fs::path& file : files_in(first)) {
    if (is_of_path_file(file) && file.filename().string().size() == kNameBytes &&
        processes.contains(process_at(file, offsetof(paths::PathFile, process)))) {
      names.insert(file.filename());
    }
  }
  return names;
}

std::vector<fs::path> with_notes(const fs::path& folder, const std::set<std::string>& names) {
  return filtered(files_in(folder), [&](const fs::path& file) {
    return names.contains(file.filename().string().substr(0, kNameBytes));
  });
}

}  // namespace

void read_signs(const fs::path& folder, wire::RingSet& set) {
  std::error_code absent;
  const auto text_of = [&](const char* link) {
    return fs::read_symlink(folder / link, absent).string();
  };
  set.set_is_of_world(!text_of(kWorldName).empty());
  set.set_step(text_of(kStepName));
  set.set_has_twins(!text_of(kTwinsName).empty());
  set.set_parent(text_of(kOtherParentsName).empty() ? text_of(kParentName) : "");
  set.set_command(text_of(kOtherCommandsName).empty() ? text_of(kCommandName) : "");
}

uint32_t earlier_namesakes(const fs::path& folder) {
  const auto kind_of = [](const fs::path& one) {
    std::error_code absent;
    std::string launch = fs::read_symlink(one / kLaunchName, absent);
    if (launch.starts_with(kClosedPrefix)) launch.erase(0, sizeof kClosedPrefix - 1);
    return std::pair(launch, fs::is_symlink(one / kWorldName, absent));
  };
  const auto kind = kind_of(folder);
  uint32_t count = 0;
  for (int number = std::atoi(folder.filename().c_str()) - 1; number > 0; --number)
    count += kind_of(launch_folder(folder.parent_path(), number)) == kind;
  return count;
}

// Without torchrun, a script may give "localhost" to all ranks of a program that never calls there.
void read_master(const fs::path& folder, const std::string& ip_address, wire::RingSet& set) {
  std::error_code absent;
  set.set_master(fs::read_symlink(folder / kMasterName, absent));
  if (!means_own_host(set.master())) return;
  const bool is_master =
      set.port() != 0 && (set.span().first() == 0 || set.has_worker_started_ns());
  set.set_master(is_master ? ip_address : "");
}

std::optional<std::chrono::nanoseconds> age_of_workers(const fs::path& folder) {
  std::error_code absent;
  const std::chrono::nanoseconds started(
      std::atoll(fs::read_symlink(folder / kWorkerName, absent).c_str()));
  if (absent) return std::nullopt;
  return std::chrono::steady_clock::now().time_since_epoch() - started;
}

void gather_path_files(const fs::path& first, const fs::path& folder) {
  std::error_code is_there;
  for (const fs::path& file : with_notes(first, own_path_files(first, folder)))
    fs::create_hard_link(file, folder / file.filename(), is_there);
}

// A ring's name stays, so that no later launch takes the folder for its own. It is replaced and not
// cut short, which would kill any process that has it mapped after all.
void free_launch_files(const fs::path& first, const fs::path& folder) {
  std::error_code ignored;
  std::set<std::string> own = own_path_files(first, folder);
  free_outside_rings(folder);
  const fs::path empty = folder / "empty";
  for (const fs::path& file : files_in(folder)) {
    if (is_ring(file) && std::ofstream{empty}.is_open()) fs::rename(empty, file, ignored);
    if (folder == first || !is_of_path_file(file)) continue;
    own.insert(file.filename());
    fs::remove(file, ignored);
  }
  for (const fs::path& file : with_notes(first, own)) fs::remove(file, ignored);
}

}  // namespace laggard::launch
