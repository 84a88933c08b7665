#include "launch/stray_rows.h"

#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <set>
#include <tuple>

#include "launch/work_folder.h"
#include "salvage/kept_rows.h"
#include "salvage/seal_host.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using segment::Segment;
using segment::stored::Head;

// It leaves out any that cannot be read, as when another launch has just taken it for its own.
// What an aggregator had heard of a host tells nothing of the launch, and is not all of its rows.
std::map<fs::path, Head> heads_in(const std::vector<fs::path>& folders) {
  std::map<fs::path, Head> heads;
  for (const fs::path& host : salvage::hosts_in(folders)) {
    if (host.parent_path().filename() == WorkFolder{}.heard_rows()) continue;
    try {
      Head head = Segment::of_file(host)->head();
      if (!head.processes().empty()) heads[host] = std::move(head);
    } catch (const std::exception&) {
      continue;
    }
  }
  return heads;
}

std::optional<uid_t> owner_of_folder(const fs::path& path) {
  struct stat status = {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return std::nullopt;
  return status.st_uid;
}

// They are named RUN.JOB.rows like `rows`, and their runs begin with the job's first identity.
// Anybody can learn these names.
std::vector<fs::path> stray_folders_beside(const fs::path& rows, const std::string& identity) {
  const std::string start = identity.substr(0, identity.find('-')) + '-';
  const std::string end = rows.stem().extension().string() + ".rows";
  std::vector<fs::path> folders;
  std::error_code unread;
  for (fs::directory_iterator entry(rows.parent_path(), unread), last; entry != last;
       entry.increment(unread)) {
    const std::string name = entry->path().filename();
    if (name != rows.filename() && name.starts_with(start) && name.ends_with(end) &&
        owner_of_folder(*entry) && owner_of_folder(*entry) == owner_of_folder(rows)) {
      folders.push_back(*entry);
    }
  }
  return folders;
}

std::chrono::nanoseconds opening_of(const Head& head) {
  return std::chrono::nanoseconds(head.processes(0).life().incarnation());
}

// Hydra's port, torchrun's id and the user's own name may also be those of launches on
// other hosts. These are of one command, though each of its tasks may run several programs.
bool names_one_command(const std::string& name) {
  return name.starts_with("SLURM_STEP_ID=") || name.starts_with("FLUX_JOB_ID=") ||
         name.starts_with("PALS_APID=") || name.starts_with("PMIX_NAMESPACE=") ||
         name.starts_with("I_MPI_HYDRA_UUID=");
}

// By their first processes: they began together, or have a name and one began in the other's life.
bool ran_together(const Head& one, const Head& other) {
  constexpr std::chrono::nanoseconds kBeginTogether = std::chrono::seconds(10);
  if (opening_of(other) < opening_of(one)) return ran_together(other, one);
  const std::chrono::nanoseconds lived(one.processes(0).life().end().lived_ns());
  return opening_of(other) - opening_of(one) <=
         (one.origin().launch_name().empty() ? kBeginTogether : std::max(kBeginTogether, lived));
}

// Of its first process.
std::chrono::nanoseconds life_of(const Head& head) {
  constexpr std::chrono::nanoseconds kStillRuns = std::chrono::years(1);
  const std::chrono::nanoseconds lived(head.processes(0).life().end().lived_ns());
  return lived.count() > 0 ? lived : kStillRuns;
}

// For most of the shorter life.
bool lived_together(const Head& one, const Head& other) {
  const auto shared = std::min(opening_of(one) + life_of(one), opening_of(other) + life_of(other)) -
                      std::max(opening_of(one), opening_of(other));
  return 2 * shared > std::min(life_of(one), life_of(other));
}

// Zero if the stray rows are of another launch than `own`, and else more for better evidence.
int fit_of(const Head& stray, const Head& own) {
  const auto kind_of = [](const Head& head) {
    const segment::Origin& origin = head.origin();
    return std::tuple(head.ranks(), origin.launch_name(), origin.launch_port(),
                      origin.launch_depth());
  };
  if (stray.processes().empty() || kind_of(stray) != kind_of(own)) return 0;
  const bool has_same_turn = stray.origin().earlier_namesakes() == own.origin().earlier_namesakes();
  if (names_one_command(own.origin().launch_name())) return has_same_turn ? 1 : 0;
  if (opening_of(stray) + life_of(stray) < opening_of(own)) return 0;
  // Either host may have had no part in an earlier namesake.
  const bool may_be_earlier =
      stray.origin().earlier_namesakes() < own.origin().earlier_namesakes() &&
      opening_of(stray) < opening_of(own);
  const int by_turn = !ran_together(stray, own) || may_be_earlier ? 0 : has_same_turn ? 2 : 1;
  return lived_together(stray, own) ? by_turn + 3 : by_turn;
}

}  // namespace

std::map<fs::path, std::string> stray_rows_that_complete(const std::vector<fs::path>& folders,
                                                         bool may_lack_ranks) {
  const std::map<fs::path, Head> own = heads_in(folders);
  if (own.empty()) return {};
  const Head& first = own.begin()->second;
  std::set<uint32_t> ranks;
  for (const auto& [file, head] : own) {
    for (const auto& process : head.processes()) ranks.insert(process.life().rank());
  }
  std::error_code absent;
  const std::map<fs::path, Head> strays = heads_in(
      stray_folders_beside(fs::canonical(folders.front(), absent), first.origin().identity()));
  std::map<std::string, int> best_fits;  // By host.
  for (const auto& [file, head] : strays) {
    int& best = best_fits.try_emplace(head.origin().host(), 1).first->second;
    best = std::max(best, fit_of(head, first));
  }
  // A host that has heard of the launch after all has kept its rows again.
  for (const auto& [file, head] : own) best_fits[head.origin().host()] = INT_MAX;
  std::map<fs::path, std::string> found;
  for (const auto& [file, head] : strays) {
    if (fit_of(head, first) < best_fits.at(head.origin().host())) continue;
    found.try_emplace(file);
    for (const auto& process : head.processes()) {
      if (!ranks.insert(process.life().rank()).second) return {};
    }
  }
  if (ranks.size() != first.ranks() && !may_lack_ranks) return {};
  for (auto& [file, bytes] : found) {
    const Segment::Shared stray = Segment::of_file(file);
    segment::Origin origin = stray->origin();
    origin.set_run(first.origin().run());
    origin.set_identity(first.origin().identity());
    bytes = segment::with_origin(*stray, origin);
  }
  return found;
}

}  // namespace laggard::launch
