#include "salvage/old/converter.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <set>

#include "format/file.h"
#include "format/manifest.h"
#include "format/record.h"
#include "paths/layout.h"
#include "paths/note.h"
#include "salvage/old/heads.pb.h"
#include "salvage/old/paths_of_1_1.h"
#include "salvage/old/ring.h"
#include "salvage/seal_host.h"

namespace laggard::salvage::old {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHeadsName = "heads";
constexpr size_t kMostHeadBytes = size_t{1} << 30;

// One host's folder, as its `heads` mend it. Releases before 1.3 wrote none.
class Host {
 public:
  explicit Host(fs::path folder) : folder_(std::move(folder)) {
    const std::string bytes = paths::read_note(folder_ / kHeadsName);
    const std::string message = bytes.substr(std::min(sizeof(uint64_t), bytes.size()));
    const uint64_t checksum = format::checksum(message);
    if (!bytes.starts_with({reinterpret_cast<const char*>(&checksum), sizeof checksum}) ||
        !heads_.ParseFromString(message)) {
      heads_.Clear();
      has_damaged_heads_ = format::has_appeared(folder_ / kHeadsName);
    }
  }

  std::string read(const std::string& name) const {
    std::string head = head_of(name);
    if (paths::is_of_paths(name) && !head.empty()) return head;
    std::string bytes = paths::read_note(folder_ / name);
    return bytes.empty() ? bytes : bytes.replace(0, head.size(), head);
  }

  // Those that the index lists.
  std::vector<IndexEntry> rings() const {
    const std::string index = fs::exists(folder_ / "index") && !head_of("index").empty()
                                  ? head_of("index")
                                  : read("index");
    std::vector<IndexEntry> entries(index.size() / sizeof(IndexEntry));
    index.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(IndexEntry));
    std::erase_if(entries, [&](IndexEntry entry) { return !fs::exists(folder_ / name_of(entry)); });
    return entries;
  }

  std::vector<std::string> path_files() const {
    std::set<std::string> names;
    for (const fs::path& file : fs::directory_iterator(folder_)) names.insert(file.filename());
    for (const auto& [name, head] : heads_.of_file()) names.insert(name);
    std::erase_if(names, [](const std::string& name) {
      return !paths::is_of_paths(name) || name.find('/') != std::string::npos;
    });
    return {names.begin(), names.end()};
  }

  std::string doubt() const {
    if (!has_damaged_heads_ || path_files().empty()) return {};
    return fmt::format(
        "{} is damaged, so the files beside it cannot be checked, and may give time to the wrong "
        "functions; copy that folder again, or remove that file to take them as they are",
        (folder_ / kHeadsName).string());
  }

  // Earlier releases did not sync the identity and the settings, so they may be empty.
  segment::Origin origin() const {
    segment::Origin origin;
    origin.set_host(folder_.filename());
    std::ifstream(folder_ / "identity") >> *origin.mutable_identity();
    std::ifstream settings(folder_ / "settings");
    for (std::string line; std::getline(settings, line);) origin.add_settings(line);
    return origin;
  }

  static std::string name_of(IndexEntry entry) { return fmt::format("{}.ring", entry.rank); }

 private:
  std::string head_of(const std::string& name) const {
    const auto found = heads_.of_file().find(name);
    Heads::Head head;
    return found != heads_.of_file().end() &&
                   format::decompress(found->second, kMostHeadBytes, head)
               ? head.bytes()
               : "";
  }

  fs::path folder_;
  Heads heads_;
  bool has_damaged_heads_ = false;
};

fs::path make_temporary_folder() {
  std::string path = fs::temp_directory_path() / "laggard-names-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) format::fail_to("create", path);
  return path;
}

std::string seal(const Host& host, std::vector<LooseRing> rings) {
  const PathFiles files{
      .names = host.path_files(),
      .read = [&](const std::string& name) { return in_todays_layout(host.read(name)); },
      .given_shares = read_shares_of_1_1};
  const Scratch own(files.names.empty() ? fs::path() : make_temporary_folder());
  return seal_loose_rings(std::move(rings), files, host.origin(), own);
}

}  // namespace

// A copy that lacks some rings may lack the files that name their code too, so it comes last.
void convert(std::span<const fs::path> hosts, const TakeSegment& take) {
  std::multimap<std::pair<bool, size_t>, fs::path, std::greater<>> best_first;
  for (const fs::path& folder : hosts) {
    const Host host(folder);
    best_first.emplace(std::pair(host.doubt().empty(), host.rings().size()), folder);
  }
  std::set<uint32_t> seen;
  for (const auto& [worth, folder] : best_first) {
    const Host host(folder);
    std::vector<LooseRing> rings;
    for (const IndexEntry& entry : host.rings()) {
      if (seen.contains(entry.rank)) continue;
      std::optional<LooseRing> ring = read_ring(host.read(Host::name_of(entry)), entry);
      if (!ring) continue;
      seen.insert(entry.rank);
      rings.push_back(*std::move(ring));
    }
    take(folder, seal(host, std::move(rings)), host.doubt());
  }
}

}  // namespace laggard::salvage::old
